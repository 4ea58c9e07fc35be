"""A partition cuts a primary of about 200 rooms, and one singer of eight rooms, from the rest.

On the other side the backend mutes those singers and ends their takes. Then the partition heals:
first to the stores, then to the other nodes, and last between the singers and the coordinators.
Trigger: the rooms were closed, so their records are deleted. Control: they were only stopped.
Expected (C9, P6): no take has a frame from over 1 s after the mute.
"""

import time

from testbed import run_case, wait_until

PRIMARY = "mixer-0"
GRACE_TICKS = 50


def count_forbidden_frames(testbed, kind):
    """Returns, per room, the number of stored frames from over 1 s after the mute."""
    wait_until(testbed.is_healthy, 90, "every node to be up")
    room_ids = sorted(testbed.create_room(seat_count=2) for _ in range(600))
    room_ids = [
        room_id
        for room_id in room_ids
        if testbed.require_api("GET", f"/v1/rooms/{room_id}")["primary"] == PRIMARY
    ][-8:]
    singers, friends = (
        [testbed.join_phone(room_id, f"user-{slot}-{room_id}", slot=slot) for room_id in room_ids]
        for slot in (0, 1)
    )
    plays = [testbed.send_command(room_id, "play") for room_id in room_ids]
    take_ids = [f"{room_id}-{play['sequence']}" for room_id, play in zip(room_ids, plays)]
    time.sleep(2)
    devices = [phone.device for phone in singers]
    stores = testbed.list_nodes("store")
    other_nodes = [name for name in testbed.list_nodes() if name not in (PRIMARY, *stores)]
    cut_ids = [
        testbed.cut_links(devices, other_nodes),
        testbed.cut_links([PRIMARY], other_nodes + [phone.device for phone in friends]),
        testbed.cut_links([PRIMARY], stores),
    ]
    time.sleep(4)
    mutes = [
        testbed.send_command(room_id, "set_muted", user_id=phone.user_id, flag=True)
        for room_id, phone in zip(room_ids, singers)
    ]
    time.sleep(3)
    for room_id in room_ids:
        testbed.send_command(room_id, kind)
    first_takes = [testbed.wait_for_take(take_id) for take_id in take_ids]
    for cut_id, delay_s in zip(reversed(cut_ids), (4, 5, 8)):
        time.sleep(delay_s)
        testbed.restore_links(cut_id)
    time.sleep(20)
    counts = []
    for take_id, first_take, mute in zip(take_ids, first_takes, mutes):
        take = testbed.wait_for_take(take_id)
        end_index = mute["tick"] + GRACE_TICKS - take["description"]["segments"][0]["start_tick"]
        ranges = take["stems"][0]["ranges"]
        runs = [(run["first_frame_index"], run["frame_count"]) for run in ranges]
        print(
            f"{kind}: limit {end_index}, ranges {runs}, length {first_take['frame_count']} and "
            f"then {take['frame_count']}"
        )
        counts.append(sum(max(0, first + count - max(first, end_index)) for first, count in runs))
    for phone in singers + friends:
        phone.process.kill()
    return counts


def check_case(testbed):
    counts, control_counts = (count_forbidden_frames(testbed, kind) for kind in ("close", "stop"))
    figure = f"frames from over 1 s after the mute, per take: {counts} (control: {control_counts})"
    return not any(counts), figure, not any(control_counts)


if __name__ == "__main__":
    run_case(check_case, 10000, up_arguments=["--thread-seat-limit=2000"])
