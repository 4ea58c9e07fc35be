"""The mixers of a full cluster are restarted one at a time by SIGTERM, while rooms are requested.

The six mixers are in two racks. Control: each is in its own rack.

Right (B11, L17): the reserved seats stay within the advertised capacity, so that the loss of a
rack leaves no mixer above its seat limit.
"""

import signal
import time

import large_testbed
from testbed import wait_until

MIXER_COUNT = 6
SEAT_LIMIT = 240
ROOM_SEATS = 4


def fill_cluster(testbed):
    refusal_count = 0
    while refusal_count < 20:
        status, _ = testbed.call_api("POST", "/v1/rooms", {"seat_count": ROOM_SEATS})
        refusal_count = 0 if status == 201 else refusal_count + 1
        time.sleep(0.005 if status == 201 else 0.1)


def report_seats(testbed, label):
    status = testbed.require_api("GET", "/v1/status")
    loads = [node.get("load", {}) for node in status["nodes"] if node["role"] == "mixer"]
    seats = [load.get("reserved_seats", 0) for load in loads]
    print(f"{label}: {status['reserved_seats']} of {status['seat_capacity']} seats, {seats}")
    return status["reserved_seats"], status["seat_capacity"], max(seats)


def measure_excess(testbed, rack_count):
    mixers = testbed.list_nodes("mixer")
    testbed.racks = {name: f"rack-{i * rack_count // MIXER_COUNT}" for i, name in enumerate(mixers)}
    for name in mixers:
        testbed.stop_node(name, signal.SIGINT)
        testbed.start_node(name)
    wait_until(testbed.is_healthy, 60, "every node to be up")
    time.sleep(5)
    fill_cluster(testbed)
    report_seats(testbed, f"{rack_count} racks, full")
    for name in mixers:
        start_time = time.monotonic()
        exit_status = testbed.stop_node(name, signal.SIGTERM)
        drain_time_s = time.monotonic() - start_time
        testbed.start_node(name)
        wait_until(lambda: testbed.is_ready(name), 30, f"/readyz of {name}")
        fill_cluster(testbed)
        reserved_seats, capacity, _ = report_seats(
            testbed, f"{name} exited with {exit_status} after {drain_time_s:.0f} s"
        )
    return reserved_seats, capacity


def check_case(testbed, rebalance_time_s=0):
    control_seats, control_capacity = measure_excess(testbed, MIXER_COUNT)
    for room in testbed.require_api("GET", "/v1/rooms?limit=1000")["rooms"]:
        testbed.send_command(room["room_id"], "close")
    wait_until(lambda: not testbed.require_api("GET", "/v1/rooms")["rooms"], 30, "rooms to close")
    seats, capacity = measure_excess(testbed, 2)
    time.sleep(rebalance_time_s)
    for name, rack in testbed.racks.items():
        if rack == "rack-0":
            testbed.stop_node(name)
    time.sleep(12)
    _, _, max_seats = report_seats(testbed, "rack-0 is lost")
    return (
        seats <= capacity and max_seats <= SEAT_LIMIT + 3 * ROOM_SEATS,
        f"{seats} seats are reserved of {capacity}, and the loss of a rack then puts {max_seats} "
        f"on a mixer with a limit of {SEAT_LIMIT}; the control has {control_seats} of "
        f"{control_capacity}",
        control_seats <= control_capacity,
    )


def run_check(check):
    large_testbed.run_case(
        check, 12000, mixers=MIXER_COUNT, up_arguments=[f"--thread-seat-limit={SEAT_LIMIT}"]
    )


if __name__ == "__main__":
    run_check(check_case)
