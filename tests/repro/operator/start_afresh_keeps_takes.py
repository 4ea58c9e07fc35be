"""The runbook's way "to start afresh without any takes" (docs/runbooks/store-down.md).

Trigger: every store is stopped, its data_dir is emptied and gets `accept-data-loss`, and it starts.
Expected (O11): the cluster has no takes afterwards.
Control: the directories are not emptied, and every take stays.
If the runbook is changed, change start_afresh() to match.
"""

import shutil

from deployment import Deployment, map_in_parallel, run_script
from stage import Verdict

TAKE_COUNT = 3


def start_afresh(prefix, base_port, empties_directories):
    """Returns the count of takes that are still readable."""
    with Deployment(prefix, base_port) as cluster:
        hashes = cluster.start_cluster().record_takes(TAKE_COUNT)
        store_ids = cluster.list_node_ids("store")
        for node_id in store_ids:
            cluster.stop_node(node_id)
            if empties_directories:
                shutil.rmtree(cluster.get_data_directory(node_id) / "takes-v1")
            (cluster.get_data_directory(node_id) / "accept-data-loss").touch()
        for node_id in store_ids:
            cluster.start_node(node_id)
        cluster.wait_for_nodes()
        return sum(cluster.hash_take(take_id) != 404 for take_id in hashes)


def check_case(prefix, base_port):
    control, case = map_in_parallel(
        lambda arguments: start_afresh(prefix, *arguments),
        [(base_port, False), (base_port + 100, True)],
    )
    figure = f"{case} of {TAKE_COUNT} takes are still readable (control: {control})"
    return Verdict(case == 0, figure, control == TAKE_COUNT)


if __name__ == "__main__":
    run_script(check_case, 21200)
