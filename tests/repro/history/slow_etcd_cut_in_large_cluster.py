"""In a cluster of 300 nodes with etcd syncs of 60 ms, a singing room's primary is cut from etcd.

Idle coordinators stand in for the brief's 300 mixers, because they need less CPU. Control: the same
cut in a cluster of 10 nodes. Needs strace, and root for a private network namespace.

Right (C2, C3): a command that is sent at the cut applies within 2 s.
"""

import time

import large_testbed
from testbed import poll_until, wait_until

COORDINATOR_COUNT = 293
SYNC_DELAY_US = 60_000
CUT_COUNT = 4
START_BATCH_SIZE = 4
MAX_LATENCY_S = 2


def delay_etcd_syncs(testbed):
    """Restarts each member under a daemonized strace, which stops it only at fdatasync."""
    for name in testbed.list_nodes("etcd"):
        testbed.stop_node(name)
        testbed.commands[name][:0] = [
            "strace",
            "-Dfqq",
            "--seccomp-bpf",
            "-o",
            "/dev/null",
            "-e",
            "trace=fdatasync",
            "-e",
            f"inject=fdatasync:delay_exit={SYNC_DELAY_US}",
        ]
        testbed.start_node(name)
    time.sleep(5)
    wait_until(testbed.is_healthy, 60, "every node to be up")


def measure_command_latency(testbed, room_id):
    time.sleep(4)
    primary = testbed.require_api("GET", f"/v1/rooms/{room_id}", coordinator=0)["primary"]
    cut_id = testbed.cut_links([primary], testbed.list_nodes("etcd"))
    start_time = time.monotonic()
    wait_until(
        lambda: testbed.call_api(
            "POST",
            f"/v1/rooms/{room_id}/commands",
            {"kind": "seek", "frame_index": 0},
            headers={"Idempotency-Key": str(cut_id)},
            coordinator=0,
        )[0]
        == 200,
        20,
        "the seek",
    )
    latency_s = time.monotonic() - start_time
    testbed.restore_links(cut_id)
    return round(latency_s, 2)


def measure_cuts(testbed, room_id):
    latencies_s = [measure_command_latency(testbed, room_id) for _ in range(CUT_COUNT)]
    time.sleep(2)
    start_time = time.monotonic()
    testbed.send_command(room_id, "seek", frame_index=0)
    print(
        f"{len(testbed.metrics_ports)} nodes: {latencies_s} s, and "
        f"{time.monotonic() - start_time:.2f} s without a cut"
    )
    return max(latencies_s)


def check_case(testbed):
    delay_etcd_syncs(testbed)
    room_id = testbed.create_room()
    for slot in range(2):
        testbed.join_phone(room_id, f"singer{slot}", slot=slot)
    testbed.send_command(room_id, "play")
    control_latency_s = measure_cuts(testbed, room_id)
    for index in range(3, COORDINATOR_COUNT):
        testbed.add_coordinator(index)
        if index % START_BATCH_SIZE == 0:
            poll_until(lambda: testbed.is_ready(f"coordinator-{index}"), 5, 0.05)
    wait_until(testbed.is_healthy, 60, "every node to be up")
    latency_s = measure_cuts(testbed, room_id)
    return (
        latency_s <= MAX_LATENCY_S,
        f"the slowest command took {latency_s} s",
        control_latency_s <= MAX_LATENCY_S,
    )


if __name__ == "__main__":
    large_testbed.run_case(check_case, 12000, mixers=4, up_arguments=["--thread-seat-limit=60"])
