"""Three mixers are in two racks. The operator drains the only mixer of the smaller rack.

Trigger: the drained mixer still runs when a room's primary dies, 20 s later.
Expected (O6, L9, B7): the drain has moved the standby role, and the gap is at most 300 ms.
Control: the drained mixer is stopped instead.
"""

import signal
import time

import large_testbed
from testbed import wait_until

MAX_GAP_MS = 300
RACKS = {"mixer-0": "rack-a", "mixer-1": "rack-a", "mixer-2": "rack-b"}


def measure_failover_gap_ms(testbed, keeps_running):
    def create_room_in_large_rack():
        room = testbed.require_api("GET", f"/v1/rooms/{testbed.create_room()}")
        return room["primary"] != "mixer-2" and room["room_id"]

    room_id = wait_until(create_room_in_large_rack, 20, "a room in rack-a")
    phones = [testbed.join_phone(room_id, f"{room_id}-{slot}", slot=slot) for slot in (0, 1)]
    testbed.send_command(room_id, "play")
    time.sleep(4)
    testbed.require_api("POST", "/v1/nodes/mixer-2/drain")
    if not keeps_running:
        testbed.stop_node("mixer-2", signal.SIGTERM)
    time.sleep(20)
    room = testbed.require_api("GET", f"/v1/rooms/{room_id}")
    status = testbed.require_api("GET", "/v1/status")
    states = [node["state"] for node in status["nodes"] if node["role"] == "mixer"]
    print(f"mixers: {states}; standbys: {room['standbys']}; capacity: {status['seat_capacity']}")
    print("a new room:", str(testbed.call_api("POST", "/v1/rooms", {}))[:200])
    crash_time = time.monotonic()
    testbed.stop_node(room["primary"])
    time.sleep(11)
    gap_ms = large_testbed.measure_gap_ms(phones[0], 1, crash_time - 0.5, crash_time + 10)
    testbed.call_api("POST", f"/v1/rooms/{room_id}/commands", {"kind": "close"})
    testbed.stop_node("mixer-2")
    for name in ("mixer-2", room["primary"]):
        testbed.start_node(name)
    wait_until(testbed.is_healthy, 30, "every node to be up")
    return gap_ms


def check_case(testbed):
    control_ms, gap_ms = [measure_failover_gap_ms(testbed, flag) for flag in (False, True)]
    figure = f"the gap is {gap_ms} ms (control: {control_ms} ms)"
    return gap_ms <= MAX_GAP_MS, figure, control_ms <= MAX_GAP_MS


if __name__ == "__main__":
    large_testbed.run_case(
        check_case, 12000, racks=RACKS, up_arguments=["--thread-seat-limit=200"]
    )
