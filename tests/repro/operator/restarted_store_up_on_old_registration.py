"""The gate of a rolling restart passes for a store that has not caught up and cannot reach etcd.

Trigger: each store in turn is restarted with an etcd setting that does not work, as after a
mistake in a certificate rotation. The operator goes on after /readyz and `up` (docs/deployment.md).
Expected (O8, O19): a store that is shown as `up` has caught up, which takes 5 s (S13).
Control: the same restarts with the correct setting.
"""

import time

from deployment import Deployment, map_in_parallel, poll_until, run_script
from stage import Verdict

GATE_TIMEOUT_S = 20
VERIFICATION_S = 5


def count_early_passes(prefix, base_port, has_wrong_endpoint):
    """Returns the count of stores that passed the gate while unverified."""
    with Deployment(prefix, base_port) as cluster:
        cluster.start_cluster().record_take()
        time.sleep(2)
        if has_wrong_endpoint:
            cluster.settings["store"] = {"etcd_endpoints": [f"http://127.0.0.1:{base_port + 99}"]}
        early_pass_count = 0
        start_time = time.monotonic()
        for node_id in cluster.list_node_ids("store"):
            cluster.stop_node(node_id)
            restart_time = time.monotonic()
            cluster.start_node(node_id)
            if not poll_until(
                lambda: cluster.is_ready(node_id) and cluster.get_node_states()[node_id] == "up",
                GATE_TIMEOUT_S,
                0.5,
            ):
                break
            early_pass_count += time.monotonic() - restart_time < VERIFICATION_S
        duration_s = time.monotonic() - start_time
        time.sleep(8)
        print(f"the restarts took {duration_s:.1f} s; 8 s later: {cluster.get_node_states()}")
        return early_pass_count


def check_case(prefix, base_port):
    control, case = map_in_parallel(
        lambda arguments: count_early_passes(prefix, *arguments),
        [(base_port, False), (base_port + 100, True)],
    )
    figure = f"{case} of 3 stores were ready and `up` while unverified (control: {control})"
    return Verdict(case == 0, figure, control == 0)


if __name__ == "__main__":
    run_script(check_case, 25700)
