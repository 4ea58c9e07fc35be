"""A store starts on a disk of another cluster, whose stores had the same addresses.

Two `cuckoo up` clusters on the default port are such a pair, and so are staging and production with
equal host names. The clusters have their own secrets and etcd.

Right: the store does not join, and the other cluster's take is not served (docs/take-store.md,
Placement; HANG-2). Control: the other cluster used other ports.
"""

import contextlib
import shutil
import signal
import time

import store_cluster

FOREIGN_PORT_OFFSET = 100


def record_foreign_take(cluster, base_port, destination):
    """Returns the take's id, and copies the data_dir of the foreign store-0 to destination."""
    foreign = store_cluster.StoreCluster(cluster.prefix, base_port, "foreign")
    with contextlib.closing(foreign):
        foreign.start_cluster()
        take_id = foreign.record_takes(1, 2)[0].take_id
        foreign.stop_node("store-0", signal.SIGINT)
        shutil.copytree(foreign.get_store_directory("store-0"), destination)
    return take_id


def run_scenario(cluster, has_trigger):
    disk = cluster.directory / "foreign-disk"
    base_port = cluster.base_port + (0 if has_trigger else FOREIGN_PORT_OFFSET)
    take_id = record_foreign_take(cluster, base_port, disk)
    cluster.start_cluster()
    cluster.record_takes(1, 2)
    cluster.stop_node("store-0", signal.SIGINT)
    shutil.rmtree(cluster.get_store_directory("store-0"))
    disk.rename(cluster.get_store_directory("store-0"))
    cluster.start_node("store-0")
    time.sleep(25)
    is_refused = "data_dir belongs to cluster" in cluster.read_node_log("store-0")
    state = cluster.get_take_state(take_id)
    return (
        is_refused and state == "not_found",
        f"disk refused: {is_refused}; the foreign take is {state}",
    )


if __name__ == "__main__":
    store_cluster.run_control_and_case(run_scenario, 19200)
