"""Five of six mixers of a full cluster are cut off from the other nodes for 18 s, so that the sweep
places their rooms again. The singers reach every node. 14 s after the cut, each room gets a seek.

Right (B9, B10, C1, C2): every singer gets the acknowledged seek within 4 s. The fault is a race,
which showed in about half of the runs. Control: a seek before the cut.
"""

import time

import large_testbed
from testbed import wait_until

ROOM_COUNT = 26


def count_missed_seeks(testbed, phones):
    sequences = {
        key: testbed.send_command(key, "seek", frame_index=5)["sequence"] for key in phones
    }
    time.sleep(4)
    return sum(
        all(event["sequence"] < sequences[room_id] for event in phone.list_records("event"))
        for room_id, phone in phones.items()
    )


def check_case(testbed):
    room_ids = [testbed.create_room(seat_count=8) for _ in range(ROOM_COUNT)]
    phones = {
        key: testbed.start_phone(f"{key}-ana", testbed.create_ticket(key, f"{key}-ana"))
        for key in room_ids
    }
    wait_until(lambda: all(p.get_status().get("connected") for p in phones.values()), 30, "singers")
    for room_id in room_ids:
        testbed.send_command(room_id, "play")
    control_count = count_missed_seeks(testbed, phones)
    cut_id = testbed.cut_links(testbed.list_nodes("mixer")[:5], testbed.list_nodes())
    time.sleep(18)
    testbed.restore_links(cut_id)
    time.sleep(14)
    missed_count = count_missed_seeks(testbed, phones)
    return (
        missed_count == 0,
        f"{missed_count} singers did not get an acknowledged seek; {control_count} in the control",
        control_count == 0,
    )


if __name__ == "__main__":
    large_testbed.run_case(check_case, 12000, mixers=6, up_arguments=["--thread-seat-limit=60"])
