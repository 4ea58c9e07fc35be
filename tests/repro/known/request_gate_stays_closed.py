"""A store stalls for 3 s while etcd, the mixers and one other store are down.

Its request gate held each poll for longer than the poll's timeout of 1 s. The next poll then
followed a gap of 1.2 s, which closed the gate again.

Right (S10): finished takes are read at once after the stall.
Control: no store stalls.
"""

import signal
import time

import fault_cluster

READ_COUNT = 6
MAX_READ_S = 1


def run_scenario(cluster, has_trigger):
    cluster.start_cluster()
    take_id = cluster.record_take()
    cluster.kill_nodes("store-2", "etcd-0", *cluster.list_node_ids("mixer"))
    time.sleep(2)
    if has_trigger:
        cluster.processes["store-0"].send_signal(signal.SIGSTOP)
        time.sleep(3)
        cluster.processes["store-0"].send_signal(signal.SIGCONT)
    reads = []
    for _ in range(READ_COUNT):
        time.sleep(4)
        start_time = time.monotonic()
        status, _ = cluster.try_api(f"/v1/takes/{take_id}")
        reads.append((status, round(time.monotonic() - start_time, 2)))
    is_correct = all(status == 200 and duration_s < MAX_READ_S for status, duration_s in reads)
    return is_correct, f"reads (status, seconds): {reads}"


if __name__ == "__main__":
    fault_cluster.run_control_and_case(run_scenario, 27600)
