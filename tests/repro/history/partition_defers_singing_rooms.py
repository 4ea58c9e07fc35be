"""Five of six mixers of a full cluster are cut off from the other nodes for 20 s, then for 50 s.
The singers reach every node throughout, and their rooms keep playing on those mixers.

Right (B11, L16, L20): 40 s after the partition, every room's seats are reserved, no mixer serves
more than its limit, and no take was stopped. Control: all six mixers are cut off.
"""

import time

import large_testbed
from testbed import poll_until, wait_until

MIXER_COUNT = 6
SEAT_LIMIT = 60
ROOM_COUNT = 26
ROOM_SEATS = 8
PARTITION_LENGTHS_S = (20, 50)
RECOVERY_S = 40


def report_mixers(testbed, phones, label):
    """Returns the reserved seats, and the most seats of the rooms of one mixer."""
    status = testbed.require_api("GET", "/v1/status")
    loads = [node.get("load", {}) for node in status["nodes"] if node["role"] == "mixer"]
    served_seats = [ROOM_SEATS * load.get("room_count", 0) for load in loads]
    print(
        f"  {label}: serving {served_seats}, reserved "
        f"{[load.get('reserved_seats', 0) for load in loads]}; "
        f"{sum(phone.get_status()['connected'] for phone in phones)} singers connected"
    )
    return status["reserved_seats"], max(served_seats)


def measure_partition(testbed, cut_count, partition_s):
    """Returns whether the state after the partition is right, and a description."""
    room_ids = [testbed.create_room(seat_count=ROOM_SEATS) for _ in range(ROOM_COUNT)]
    phones = [
        testbed.start_phone(f"{room_id}-ana", testbed.create_ticket(room_id, f"{room_id}-ana"))
        for room_id in room_ids
    ]
    wait_until(lambda: all(p.get_status().get("connected") for p in phones), 30, "the singers")
    for room_id in room_ids:
        testbed.send_command(room_id, "play")
    time.sleep(2)
    cut_id = testbed.cut_links(testbed.list_nodes("mixer")[:cut_count], testbed.list_nodes())
    time.sleep(partition_s)
    report_mixers(testbed, phones, f"{cut_count} mixers cut off")
    testbed.restore_links(cut_id)
    for elapsed_s in range(10, RECOVERY_S + 1, 10):
        time.sleep(10)
        reserved_seats, max_seats = report_mixers(testbed, phones, f"{elapsed_s} s later")
    rooms = testbed.require_api("GET", "/v1/rooms")["rooms"]
    stopped_count = ROOM_COUNT - sum(room["playback"] == "playing" for room in rooms)
    for room_id in room_ids:
        testbed.call_api("POST", f"/v1/rooms/{room_id}/commands", {"kind": "close"})
    poll_until(lambda: not any(phone.is_running() for phone in phones), 15)
    return (
        reserved_seats >= ROOM_COUNT * ROOM_SEATS and max_seats <= SEAT_LIMIT and not stopped_count,
        f"{reserved_seats} of the rooms' {ROOM_COUNT * ROOM_SEATS} seats are reserved, a mixer "
        f"with a limit of {SEAT_LIMIT} serves {max_seats}, and {stopped_count} takes were stopped",
    )


def check_case(testbed):
    is_control_correct, _ = measure_partition(testbed, MIXER_COUNT, PARTITION_LENGTHS_S[0])
    verdicts, descriptions = zip(
        *(measure_partition(testbed, MIXER_COUNT - 1, length) for length in PARTITION_LENGTHS_S)
    )
    return all(verdicts), "; ".join(descriptions), is_control_correct


if __name__ == "__main__":
    large_testbed.run_case(
        check_case, 12000, mixers=MIXER_COUNT, up_arguments=[f"--thread-seat-limit={SEAT_LIMIT}"]
    )
