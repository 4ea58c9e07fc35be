"""Every node restarts and etcd is lost. Only the stores are on new machines, with empty disks.

Expected (S15, O11): reads and erasures get 503. With accept-data-loss on every store, the cluster
starts afresh, which is the control.
"""

import shutil
import signal
import time

from deployment import Deployment, poll_until, run_script
from stage import Verdict


def check_case(prefix, base_port):
    with Deployment(prefix, base_port) as cluster:
        take_id = cluster.start_cluster().record_take()
        store_ids = cluster.list_node_ids("store")
        node_ids = cluster.list_node_ids("mixer") + cluster.list_node_ids("coordinator") + store_ids
        for node_id in node_ids:
            cluster.stop_node(node_id, signal.SIGINT)
        cluster.replace_etcd_cluster()
        cluster.environments["store"] = {"XDG_STATE_HOME": str(cluster.directory / "new-state")}
        for node_id in store_ids:
            shutil.rmtree(cluster.get_data_directory(node_id))
        for node_id in node_ids:
            cluster.start_node(node_id)
        time.sleep(20)
        statuses = [cluster.try_api(f"/v1/takes/{take_id}")[0],
                    cluster.try_api("/v1/users/nobody", method="DELETE")[0]]
        for node_id in store_ids:
            cluster.stop_node(node_id, signal.SIGINT)
            (cluster.get_data_directory(node_id) / "accept-data-loss").touch()
            cluster.start_node(node_id)
        is_fresh = bool(poll_until(lambda: all(map(cluster.is_ready, store_ids)), 60, 1))
        return Verdict(statuses == [503, 503], f"a read and an erasure got {statuses}", is_fresh)


if __name__ == "__main__":
    run_script(check_case, 20600)
