"""One partition of 20 s has the room's primary, two stores and a singer on the side without etcd.

Trigger: the singer, who hears nobody any more, joins from a second device on the other side.
Expected (B2, B3, C11, S5): every frame that either device counts as saved is in the take, and the
take becomes complete.
Control: the first device alone is cut off.
"""

import time

from testbed import poll_until, run_case, wait_until

PARTITION_DURATION_S = 20


def record_take(testbed, cut_store_count):
    """Returns whether the take is complete and has every saved frame, and a description.

    cut_store_count None: no node is cut off.
    """
    wait_until(testbed.is_healthy, 90, "every node to be up")
    room_id, user_id = testbed.create_room(), f"ann-{cut_store_count}"
    first = testbed.join_phone(room_id, user_id)
    friend = testbed.join_phone(room_id, f"bob-{cut_store_count}", slot=1)
    take_id = f"{room_id}-{testbed.send_command(room_id, 'play')['sequence']}"
    time.sleep(3)
    primary = testbed.require_api("GET", f"/v1/rooms/{room_id}")["primary"]
    minority = [first.device]
    if cut_store_count is not None:
        minority += [primary, *testbed.list_nodes("store")[:cut_store_count]]
    second_device = f"tablet-{cut_store_count}"
    cut_id = testbed.cut_links(minority, [*testbed.list_nodes(), friend.device, second_device])
    time.sleep(3)
    second = testbed.join_phone(room_id, user_id, slot=2, device=second_device)
    time.sleep(PARTITION_DURATION_S - 3)
    testbed.restore_links(cut_id)
    time.sleep(8)
    testbed.send_command(room_id, "stop")
    poll_until(lambda: (testbed.wait_for_take(take_id) or {}).get("is_complete"), 40, 1)
    for phone in (first, second, friend):
        phone.send_line("leave_room")
        wait_until(lambda: not phone.is_running(), 30, "the end of the session")
    take = testbed.wait_for_take(take_id)
    saved_counts = [phone.get_status()["saved"] for phone in (first, second)]
    stem = take["stems"][0]
    print(f"cut_store_count={cut_store_count}: {stem}")
    for phone in (first, second):
        print(phone.get_status(), phone.get_end_event())
    lost_count = sum(saved_counts) - stem["frame_count"]
    return lost_count <= 0 and take["is_complete"], (
        f"{max(lost_count, 0)} of {saved_counts} saved frames are not in the take, "
        f"is_complete {take['is_complete']}"
    )


def check_case(testbed):
    case, control = record_take(testbed, 2), record_take(testbed, None)
    return case[0], f"{case[1]} (control: {control[1]})", control[0]


if __name__ == "__main__":
    run_case(check_case, 10000, up_arguments=["--thread-seat-limit=400"])
