"""The writes of one of three stores fail for longer than lost_timeout_s (20 s here). Nobody drains
it.

Right: `drained` means that a node "holds none" of the takes (docs/monitoring.md) and can be
stopped, so the status never shows it for a store that is a replica of every take.
Control: the writes fail for as long, but lost_timeout_s has its default of 300 s.
"""

import resource
import signal
import time

import stage
import store_cluster

STORE_IDS = ["store-0", "store-1", "store-2"]
FAILED_ID = "store-2"


def run_scenario(cluster, exceeds_lost_timeout):
    cluster.start_cluster()
    for node_id in STORE_IDS:
        cluster.stop_node(node_id, signal.SIGINT)
        cluster.start_node(node_id, "--lost-timeout-s", 20 if exceeds_lost_timeout else 300)
    time.sleep(2)
    cluster.wait_for_stores_up(STORE_IDS)
    cluster.record_takes(room_count=2, duration_s=2)
    pid = cluster.pids_by_node[FAILED_ID]
    resource.prlimit(pid, resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))
    is_drained = stage.poll_until(
        lambda: cluster.get_stores()[FAILED_ID]["state"] == "drained", 35, 1
    )
    cluster.log_step(cluster.run_cli("status")[1])
    return not is_drained, f"no store was drained, and the status is: {cluster.describe_stores()}"


if __name__ == "__main__":
    store_cluster.run_control_and_case(run_scenario, 12900)
