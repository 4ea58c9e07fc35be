"""The primary of a new room, which nobody has joined yet, is killed. The backend sets the song.

It retries the command until that succeeds. Control: the same once two members have joined.

Right (C2): the command applies within 2 s across the failover.
"""

import time

import testbed as testbed_module
from testbed import wait_until

MAX_LATENCY_S = 2


def measure_command_latency(testbed, member_count):
    room_id = testbed.create_room()
    for slot in range(member_count):
        testbed.join_phone(room_id, f"singer{slot}", slot=slot)
    time.sleep(3)
    primary = testbed.require_api("GET", f"/v1/rooms/{room_id}")["primary"]
    testbed.stop_node(primary)
    start_time, statuses = time.monotonic(), []

    def try_command():
        status, _ = testbed.call_api(
            "POST",
            f"/v1/rooms/{room_id}/commands",
            {"kind": "set_song", "song": {"id": "song"}},
            headers={"Idempotency-Key": "first-song"},
        )
        statuses.append(status)
        return status == 200

    wait_until(try_command, 30, "set_song to succeed")
    latency_s = time.monotonic() - start_time
    print(f"{member_count} members: statuses {statuses} in {latency_s:.2f} s")
    testbed.start_node(primary)
    wait_until(testbed.is_healthy, 60, "every node to be up")
    return latency_s


def check_case(testbed):
    control_latency_s = measure_command_latency(testbed, 2)
    time.sleep(2)
    latency_s = measure_command_latency(testbed, 0)
    return (
        latency_s <= MAX_LATENCY_S,
        f"the command applied after {latency_s:.1f} s",
        control_latency_s <= MAX_LATENCY_S,
    )


if __name__ == "__main__":
    testbed_module.run_case(check_case, 12000)
