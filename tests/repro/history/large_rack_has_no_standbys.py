"""21 healthy mixers are in three racks of 17, 2 and 2, and the primary of a singing room is killed.

That room is the one of 40 with the fewest standbys. Control: racks of 7 each. Needs root, for a
private network namespace.

Right (L9, B7): every admitted room has a standby, and the gap is at most 300 ms.
"""

import signal
import time

import large_testbed
from testbed import wait_until

MIXER_COUNT = 21
ROOM_COUNT = 40
MAX_GAP_MS = 300


def assign_racks(*sizes):
    racks = [f"rack-{index}" for index, size in enumerate(sizes) for _ in range(size)]
    return {f"mixer-{index}": rack for index, rack in enumerate(racks)}


def measure_failover(testbed):
    """Returns the number of rooms without a standby, and the gap in ms."""
    time.sleep(3)
    responses = [
        testbed.call_api("POST", "/v1/rooms", {"seat_count": 2}) for _ in range(ROOM_COUNT)
    ]
    time.sleep(2)
    rooms = [
        testbed.require_api("GET", f"/v1/rooms/{body['room_id']}")
        for status, body in responses
        if status == 201
    ]
    room_id = min(rooms, key=lambda room: len(room["standbys"]))["room_id"]
    phones = [testbed.join_phone(room_id, f"singer{slot}", slot=slot) for slot in range(2)]
    testbed.send_command(room_id, "play")
    time.sleep(4)
    room = testbed.require_api("GET", f"/v1/rooms/{room_id}")
    start_time = time.monotonic()
    testbed.stop_node(room["primary"])
    time.sleep(12)
    gap_ms = large_testbed.measure_gap_ms(phones[0], 1, start_time, time.monotonic() - 1)
    unprotected_count = sum(not other["standbys"] for other in rooms)
    print(
        f"{unprotected_count} of {len(rooms)} rooms have no standby; killed {room['primary']} "
        f"with the standbys {room['standbys']}: gap of {gap_ms} ms"
    )
    testbed.start_node(room["primary"])
    for other in rooms:
        testbed.call_api("POST", f"/v1/rooms/{other['room_id']}/commands", {"kind": "close"})
    wait_until(lambda: not testbed.require_api("GET", "/v1/rooms")["rooms"], 40, "rooms to close")
    return unprotected_count, gap_ms


def check_case(testbed):
    control_count, control_gap_ms = measure_failover(testbed)
    testbed.racks = assign_racks(17, 2, 2)
    for name in testbed.list_nodes("mixer"):
        testbed.stop_node(name, signal.SIGINT)
        testbed.start_node(name)
    wait_until(testbed.is_healthy, 60, "every node to be up")
    count, gap_ms = measure_failover(testbed)
    return (
        count == 0 and gap_ms <= MAX_GAP_MS,
        f"{count} rooms have no standby, and one mixer's crash gave a gap of {gap_ms} ms",
        control_count == 0 and control_gap_ms <= MAX_GAP_MS,
    )


if __name__ == "__main__":
    large_testbed.run_case(
        check_case,
        12000,
        mixers=MIXER_COUNT,
        racks=assign_racks(7, 7, 7),
        up_arguments=["--thread-seat-limit=120"],
    )
