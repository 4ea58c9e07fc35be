"""All six mixers of a full cluster are killed while every room plays a song. One mixer starts
again, and the other five 12 s later, as in a staggered boot.

Right (L13, L16): once the five are up, each singer is connected again within 9 s, and no take is
stopped. Control: all six start at the later time.
"""

import signal
import time

import large_testbed
from testbed import poll_until, wait_until

MIXER_COUNT = 6
SEAT_LIMIT = 60
ROOM_COUNT = 26
BOOT_DELAY_S = 12
MAX_SILENCE_S = 9
TIMEOUT_S = 100


def get_reconnection_delay(phone, start_time):
    times = (s["t"] for s in phone.list_records("status") if s["connected"] and s["t"] > start_time)
    return next(times, float("inf")) - start_time


def measure_recovery(testbed, early_mixer_count):
    """Returns the longest time from the last mixer's start to a singer's connection."""
    room_ids = [testbed.create_room(seat_count=8) for _ in range(ROOM_COUNT)]
    phones = [
        testbed.start_phone(f"{room_id}-ana", testbed.create_ticket(room_id, f"{room_id}-ana"))
        for room_id in room_ids
    ]
    wait_until(lambda: all(p.get_status().get("connected") for p in phones), 30, "the singers")
    for room_id in room_ids:
        testbed.send_command(room_id, "play")
    time.sleep(2)
    mixers = testbed.list_nodes("mixer")
    for name in mixers:
        testbed.nodes[name].send_signal(signal.SIGKILL)
    for name in mixers:
        testbed.stop_node(name)
    time.sleep(2)
    for name in mixers[:early_mixer_count]:
        testbed.start_node(name)
    time.sleep(BOOT_DELAY_S)
    for name in mixers[early_mixer_count:]:
        testbed.start_node(name)
    start_time = time.monotonic()
    while time.monotonic() < start_time + TIMEOUT_S:
        time.sleep(5)
        delays_s = sorted(round(get_reconnection_delay(p, start_time), 1) for p in phones)
        nodes = testbed.require_api("GET", "/v1/status")["nodes"]
        seats = [n.get("load", {}).get("reserved_seats") for n in nodes if n["role"] == "mixer"]
        waiting_count = delays_s.count(float("inf"))
        print(f"  {time.monotonic() - start_time:.0f} s: {waiting_count} wait; seats {seats}")
        if waiting_count == 0:
            break
    rooms = testbed.require_api("GET", "/v1/rooms")["rooms"]
    stopped_count = ROOM_COUNT - sum(room["playback"] == "playing" for room in rooms)
    print(f"{early_mixer_count} early mixers: {stopped_count} takes stopped; delays {delays_s} s")
    for room_id in room_ids:
        testbed.call_api("POST", f"/v1/rooms/{room_id}/commands", {"kind": "close"})
    poll_until(lambda: not any(phone.is_running() for phone in phones), 15)
    return delays_s[-1], stopped_count


def check_case(testbed):
    control_delay_s, _ = measure_recovery(testbed, 0)
    delay_s, stopped_count = measure_recovery(testbed, 1)
    return (
        delay_s <= MAX_SILENCE_S and stopped_count == 0,
        f"the last singer is connected after {delay_s} s and {stopped_count} takes were stopped; "
        f"{control_delay_s} s in the control",
        control_delay_s <= MAX_SILENCE_S,
    )


if __name__ == "__main__":
    large_testbed.run_case(
        check_case, 12000, mixers=MIXER_COUNT, up_arguments=[f"--thread-seat-limit={SEAT_LIMIT}"]
    )
