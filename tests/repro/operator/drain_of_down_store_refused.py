"""`cuckoo node drain` for a store that the status has just begun to show as down.

Trigger: one of three stores is killed, and is drained as soon as its state is `down` (about 5 s).
Expected (O7): draining a store that is down declares it lost at once, so `node retire` then works.
Control: the same commands 15 s later.
"""

import signal
import time

from deployment import Deployment, map_in_parallel, run_script, wait_until
from stage import Verdict


def drain_dead_store(prefix, base_port, delay_s):
    """Returns the exit statuses of `node drain` and `node retire`."""
    with Deployment(prefix, base_port) as cluster:
        cluster.start_cluster().stop_node("store-2", signal.SIGKILL)
        wait_until(lambda: cluster.get_node_states()["store-2"] == "down", 60, "store-2 to be down")
        time.sleep(delay_s)
        results = [
            cluster.run_cli("node", "drain", "store-2", "--timeout-s", 2),
            cluster.run_cli("node", "retire", "store-2"),
        ]
        print(f"delay_s={delay_s}: {results}")
        return [status for status, _ in results]


def check_case(prefix, base_port):
    control, case = map_in_parallel(
        lambda arguments: drain_dead_store(prefix, *arguments),
        [(base_port, 15), (base_port + 100, 0)],
    )
    figure = f"node drain and node retire exited with {case} (control: {control})"
    return Verdict(case == [0, 0], figure, control == [0, 0])


if __name__ == "__main__":
    run_script(check_case, 21000)
