"""Six mixers are in two racks. A room's primary crashes and is restarted.

The singing room's standbys were both in the second rack, so one is now in its new primary's rack.
Control: the room before the crash.

Right (L17): 15 s after the restart, no standby is in the rack of its room's primary.
"""

import time

import large_testbed
from testbed import wait_until

RACKS = {f"mixer-{index}": f"rack-{index % 2}" for index in range(6)}


def count_standbys_in_primary_rack(testbed, room_id):
    room = testbed.require_api("GET", f"/v1/rooms/{room_id}")
    print([(name, RACKS[name]) for name in [room["primary"], *room["standbys"]]])
    return sum(RACKS[name] == RACKS[room["primary"]] for name in room["standbys"])


def check_case(testbed):
    room_id = testbed.create_room()
    for slot in range(2):
        testbed.join_phone(room_id, f"singer{slot}", slot=slot)
    time.sleep(3)
    control_count = count_standbys_in_primary_rack(testbed, room_id)
    primary = testbed.require_api("GET", f"/v1/rooms/{room_id}")["primary"]
    testbed.stop_node(primary)
    testbed.start_node(primary)
    wait_until(testbed.is_healthy, 60, "every node to be up")
    time.sleep(15)
    count = count_standbys_in_primary_rack(testbed, room_id)
    return count == 0, f"{count} standbys are in the primary's rack", control_count == 0


if __name__ == "__main__":
    large_testbed.run_case(
        check_case, 12000, mixers=6, racks=RACKS, up_arguments=["--thread-seat-limit=120"]
    )
