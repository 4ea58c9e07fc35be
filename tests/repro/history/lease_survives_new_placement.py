"""A partition cuts a singer, a room's three mixers and one store from a cluster of six mixers.

The room is placed again. There the singer of one room is muted, and that of another joins from a
second device. Trigger: the links to the other stores return 4 s before the other links.
Expected (C9, B2, B3): no frame from after a confirmed mute is in the take, and every frame that a
device counts as saved is. Control: no store is behind the partition.
"""

import time

from testbed import poll_until, run_case, wait_until

GRACE_TICKS = 50


def list_mixers(testbed, room_id):
    room = testbed.require_api("GET", f"/v1/rooms/{room_id}")
    return [room["primary"], *sorted(room.get("standbys", []))]


def count_wrong_frames(testbed, cut_store_count):
    """Returns the numbers of frames stored after the mute, and of saved frames that are lost."""
    wait_until(testbed.is_healthy, 90, "every node to be up")
    room_ids_by_mixers, room_ids = {}, []
    while len(room_ids) < 2:
        mixers = list_mixers(testbed, room_id := testbed.create_room())
        room_ids = room_ids_by_mixers.setdefault(tuple(mixers), [])
        room_ids.append(room_id)
    singers, friends = (
        [testbed.join_phone(room_id, f"user-{slot}-{room_id}", slot=slot) for room_id in room_ids]
        for slot in (0, 1)
    )
    plays = [testbed.send_command(room_id, "play") for room_id in room_ids]
    take_ids = [f"{room_id}-{play['sequence']}" for room_id, play in zip(room_ids, plays)]
    time.sleep(2)
    minority = mixers + testbed.list_nodes("store")[:cut_store_count]
    stores = testbed.list_nodes("store")
    other_nodes = [name for name in testbed.list_nodes() if name not in stores]
    store_cut_id = testbed.cut_links(minority, stores)
    cut_id = testbed.cut_links(
        minority + [phone.device for phone in singers],
        other_nodes + [phone.device for phone in friends] + ["tablet"],
    )
    time.sleep(3)
    user_id = singers[1].user_id
    ticket = testbed.create_ticket(room_ids[1], user_id)
    tablet = testbed.start_phone(user_id, ticket, slot=2, device="tablet")

    def try_mute():
        command = {"kind": "set_muted", "user_id": singers[0].user_id, "flag": True}
        status, body = testbed.call_api("POST", f"/v1/rooms/{room_ids[0]}/commands", command)
        return status == 200 and body

    mute = poll_until(try_mute, 30, 0.5)
    time.sleep(3)
    print(f"cut {minority}, mute {mute}, tablet {tablet.get_status()}")
    print("before the partition ends:", [phone.get_status() for phone in singers])
    testbed.restore_links(store_cut_id)
    time.sleep(4)
    testbed.restore_links(cut_id)
    time.sleep(8)
    for room_id in room_ids:
        testbed.call_api("POST", f"/v1/rooms/{room_id}/commands", {"kind": "stop"})
    for take_id in take_ids:
        testbed.wait_for_take(take_id)
    time.sleep(8)
    takes = [testbed.wait_for_take(take_id) for take_id in take_ids]
    forbidden_count = 0
    if mute:
        limit = mute["tick"] + GRACE_TICKS - takes[0]["description"]["segments"][0]["start_tick"]
        for run in takes[0]["stems"][0]["ranges"]:
            first = run["first_frame_index"]
            forbidden_count += max(0, first + run["frame_count"] - max(first, limit))
    saved_counts = [phone.get_status().get("saved", 0) for phone in (singers[1], tablet)]
    print(f"saved {saved_counts}", [take["stems"][0] for take in takes])
    for phone in (*singers, *friends, tablet):
        phone.process.kill()
    counts = forbidden_count, max(0, sum(saved_counts) - takes[1]["stems"][0]["frame_count"])
    print(f"cut_store_count={cut_store_count}: {counts}")
    return counts


def check_case(testbed):
    counts, control_counts = (count_wrong_frames(testbed, count) for count in (1, 0))
    figure = f"(frames after the mute, saved frames lost): {counts} (control: {control_counts})"
    return not any(counts), figure, not any(control_counts)


if __name__ == "__main__":
    run_case(check_case, 10000, mixers=6, coordinators=1, up_arguments=["--thread-seat-limit=400"])
