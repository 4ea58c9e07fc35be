"""A start that fails on a bad setting deletes the file accept-data-loss without applying it.

Trigger: two stores get new disks with accept-data-loss. Their first start exits with 2, because
metrics_token_file is missing. The setting is corrected, and they are started again.
Expected (O11): they rebuild from the last replica, and every take is readable.
Control: the first start has the correct setting.
"""

import shutil

from deployment import Deployment, map_in_parallel, poll_until, run_script
from stage import Verdict

REBUILD_TIMEOUT_S = 40
REPLACED_STORE_IDS = ["store-1", "store-2"]


def read_after_rebuild(prefix, base_port, has_failed_start):
    """Returns the HTTP status of a read of the take."""
    with Deployment(prefix, base_port) as cluster:
        path = f"/v1/takes/{cluster.start_cluster().record_take()}/frames"
        for node_id in REPLACED_STORE_IDS:
            cluster.stop_node(node_id)
            data_directory = cluster.get_data_directory(node_id)
            shutil.rmtree(data_directory)
            data_directory.mkdir()
            (data_directory / "accept-data-loss").touch()
        for node_id in REPLACED_STORE_IDS:
            if has_failed_start:
                cluster.settings[node_id] = {"metrics_token_file": "missing-token"}
                cluster.start_node(node_id)
                cluster.processes[node_id].wait(30)
                del cluster.settings[node_id]
            cluster.start_node(node_id)
        poll_until(lambda: cluster.try_api(path)[0] == 200, REBUILD_TIMEOUT_S, 1)
        print(f"has_failed_start={has_failed_start}: {cluster.get_node_states()}")
        return cluster.try_api(path)[0]


def check_case(prefix, base_port):
    control, case = map_in_parallel(
        lambda arguments: read_after_rebuild(prefix, *arguments),
        [(base_port, False), (base_port + 100, True)],
    )
    figure = f"a read gets {case} up to {REBUILD_TIMEOUT_S} s after the start (control: {control})"
    return Verdict(case == 200, figure, control == 200)


if __name__ == "__main__":
    run_script(check_case, 25900)
