"""A store is drained, its disk is replaced, and it is started again with the same id.

Trigger: the steps of docs/runbooks/store-disk-damaged.md on one of four stores, with 3 s between
the stop and the start, as with a volume that was attached beforehand. Another store then dies.
Expected (O10, S24, S11): the started store rebuilds and becomes `up`, and three copies return after
the death of the other store.
Control: the same with 25 s between the stop and the start.
"""

import shutil
import signal
import time

from deployment import Deployment, map_in_parallel, poll_until, run_script
from stage import Verdict


def replace_disk(prefix, base_port, downtime_s):
    """Returns store-3's state and its count of placement groups."""
    with Deployment(prefix, base_port) as cluster:
        cluster.start_cluster(store_count=4).record_takes(2)
        status, output = cluster.run_cli("node", "drain", "store-3")
        if status != 0:
            raise RuntimeError(output)
        cluster.stop_node("store-3")
        shutil.rmtree(cluster.get_data_directory("store-3"))
        time.sleep(downtime_s)
        cluster.start_node("store-3")
        poll_until(lambda: set(cluster.get_node_states().values()) == {"up"}, 30)
        time.sleep(5)
        cluster.stop_node("store-2", signal.SIGKILL)

        def get_outcome():
            group_count = cluster.get_metrics("store-3")["cuckoo_store_groups"]
            return cluster.get_node_states()["store-3"], round(group_count)

        poll_until(lambda: get_outcome() == ("up", 256), 50, 1)
        print(f"downtime_s={downtime_s}:\n{cluster.run_cli('status')[1]}")
        return get_outcome()


def check_case(prefix, base_port):
    control, case = map_in_parallel(
        lambda arguments: replace_disk(prefix, *arguments), [(base_port, 25), (base_port + 100, 3)]
    )
    text = "{} with {} of 256 groups"
    figure = (
        f"the store with the new disk is {text.format(*case)} (control: {text.format(*control)})"
    )
    return Verdict(case == ("up", 256), figure, control == ("up", 256))


if __name__ == "__main__":
    run_script(check_case, 21400)
