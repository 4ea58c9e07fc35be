"""One store restarts in a healthy cluster. 20 s later, etcd, the primary and another store die.

That is the loss of one machine that has the only etcd member. Two mixers and two stores remain.
Expected (L10, S10): the room keeps saving. Control: a room that had a command after the restart.
"""

import time

from testbed import run_case, wait_until

LOST_NODES = ("etcd-0", "mixer-0", "store-0")
MAX_UNSAVED_COUNT = 100


def start_take(testbed, user_id):
    while True:
        room_id = testbed.create_room()
        if testbed.require_api("GET", f"/v1/rooms/{room_id}")["primary"] == "mixer-0":
            break
    phone = testbed.join_phone(room_id, user_id)
    testbed.send_command(room_id, "play")
    return room_id, phone


def check_case(testbed):
    _, phone = start_take(testbed, "case")
    control_room_id, control_phone = start_take(testbed, "control")
    time.sleep(3)
    testbed.stop_node("store-1")
    testbed.start_node("store-1")
    time.sleep(15)
    wait_until(testbed.is_healthy, 90, "every node to be up")
    testbed.send_command(control_room_id, "set_ready", user_id="control", flag=True)
    time.sleep(5)
    for name in LOST_NODES:
        testbed.nodes[name].kill()
    time.sleep(20)
    count, control_count = (item.get_status()["unsaved"] for item in (phone, control_phone))
    figure = f"{count} frames are unsaved 20 s after the loss (control: {control_count})"
    return count < MAX_UNSAVED_COUNT, figure, control_count < MAX_UNSAVED_COUNT


if __name__ == "__main__":
    run_case(check_case, 10000, coordinators=1, up_arguments=["--thread-seat-limit=400"])
