"""A room's primary mixer is cut off from the three coordinators, and from nothing else.

etcd has a leader, and both standbys reach everything. Control: the same cut of a standby. Needs
root, for a private network namespace.

Right (C2): from 10 s after the cut, every command applies within 2 s.
"""

import time

import testbed as testbed_module

COMMAND_COUNT = 8


def count_failed_commands(testbed, room_id, mixer):
    cut_id = testbed.cut_links([mixer], testbed.list_nodes("coordinator"))
    time.sleep(10)
    statuses = []
    for index in range(COMMAND_COUNT):
        start_time = time.monotonic()
        status, _ = testbed.call_api(
            "POST", f"/v1/rooms/{room_id}/commands", {"kind": "seek", "frame_index": index}
        )
        statuses.append(status if status != 200 or time.monotonic() - start_time < 2 else "late")
        time.sleep(0.5)
    testbed.restore_links(cut_id)
    print(f"{mixer} cut off: {statuses}")
    time.sleep(5)
    return sum(status != 200 for status in statuses)


def check_case(testbed):
    room_id = testbed.create_room()
    for slot, user_id in enumerate(["ana", "ben"]):
        testbed.join_phone(room_id, user_id, slot=slot)
    testbed.send_command(room_id, "play")
    control = count_failed_commands(
        testbed, room_id, testbed.require_api("GET", f"/v1/rooms/{room_id}")["standbys"][0]
    )
    case = count_failed_commands(
        testbed, room_id, testbed.require_api("GET", f"/v1/rooms/{room_id}")["primary"]
    )
    return (
        case == 0,
        f"{case} of {COMMAND_COUNT} commands failed, from 10 s after the cut",
        control == 0,
    )


if __name__ == "__main__":
    testbed_module.run_case(check_case, 10800)
