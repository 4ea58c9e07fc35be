"""A partition cuts a primary and one singer from the rest. The singer is muted on the other side.

Trigger: the stores restart. Their links to the former primary then return 15 s before the others.
Control: the stores do not restart.
Expected (C9): the take has no frame from over 1 s after the mute.
"""

import time

from testbed import run_case, wait_until

GRACE_TICKS = 50


def count_muted_frames(testbed, restarts_stores):
    wait_until(testbed.is_healthy, 90, "every node to be up")
    room_id = testbed.create_room()
    singer, friend = (
        testbed.join_phone(room_id, f"user-{slot}-{room_id}", slot=slot) for slot in (0, 1)
    )
    take_id = f"{room_id}-{testbed.send_command(room_id, 'play')['sequence']}"
    time.sleep(3)
    minority = [singer.device, testbed.require_api("GET", f"/v1/rooms/{room_id}")["primary"]]
    stores = testbed.list_nodes("store")
    other_nodes = [name for name in testbed.list_nodes() if name not in stores]
    cut_id = testbed.cut_links(minority, [*other_nodes, friend.device])
    store_cut_id = testbed.cut_links(minority, stores)
    time.sleep(3)
    mute = testbed.send_command(room_id, "set_muted", user_id=singer.user_id, flag=True)
    # The successor's last event is the one that drops the former primary.
    time.sleep(8)
    if restarts_stores:
        for name in stores:
            testbed.stop_node(name)
            testbed.start_node(name)
    time.sleep(5)
    testbed.restore_links(store_cut_id)
    time.sleep(15)
    testbed.restore_links(cut_id)
    time.sleep(8)
    testbed.send_command(room_id, "stop")
    take = testbed.wait_for_take(take_id)
    for phone in (singer, friend):
        phone.process.kill()
    end_index = mute["tick"] + GRACE_TICKS - take["description"]["segments"][0]["start_tick"]
    return sum(
        run["first_frame_index"] + offset > end_index
        for run in take["stems"][0]["ranges"]
        for offset in range(run["frame_count"])
    )


def check_case(testbed):
    frame_count, control_count = (count_muted_frames(testbed, flag) for flag in (True, False))
    figure = f"{frame_count} frames from over 1 s after the mute (control: {control_count})"
    return frame_count == 0, figure, control_count == 0


if __name__ == "__main__":
    run_case(check_case, 10000, up_arguments=["--thread-seat-limit=400"])
