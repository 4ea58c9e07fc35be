"""A killed store is drained as soon as the status shows it as `down`, after about 5 s.

Right: "Draining a store that is down declares it lost" (docs/runbooks/store-down.md), so the
command succeeds. Control: the command is given 20 s after the kill.
"""

import time

import stage
import store_cluster


def run_scenario(cluster, drains_at_once):
    cluster.start_cluster()
    cluster.stop_node("store-2")
    kill_time = time.monotonic()
    stage.wait_until(lambda: cluster.get_stores()["store-2"]["state"] == "down", 30, "state down")
    if not drains_at_once:
        stage.sleep_until(kill_time + 20)
    elapsed_s = time.monotonic() - kill_time
    status, output = cluster.run_cli("node", "drain", "store-2", "--timeout-s", 5)
    return status == 0, (
        f"{elapsed_s:.0f} s after the kill store-2 is down, and `node drain` exits with {status}: "
        f"{output.splitlines()[-1]}"
    )


if __name__ == "__main__":
    store_cluster.run_control_and_case(run_scenario, 13900)
