"""Every node stops, and the stores boot without their mounts. No setting differs from its default.

Trigger: etcd has lost its data too.
Expected (S15, O16, O11): reads and erasures get 503 until the disks are back, and then every take
is readable. With accept-data-loss on every store, the cluster starts afresh.
Control: etcd keeps its data.
"""

import shutil
import signal
import time

from deployment import Deployment, map_in_parallel, poll_until, run_script
from stage import Verdict


def boot_without_mounts(prefix, base_port, loses_etcd):
    """Returns whether every answer was right, and the answers."""
    with Deployment(prefix, base_port) as cluster:
        [(take_id, expected_hash)] = cluster.start_cluster().record_takes(1).items()
        store_ids = cluster.list_node_ids("store")
        node_ids = cluster.list_node_ids("mixer") + cluster.list_node_ids("coordinator") + store_ids

        def restart_nodes(change_disk):
            for node_id in node_ids:
                cluster.stop_node(node_id, signal.SIGINT)
            if loses_etcd:
                cluster.replace_etcd_cluster()
            for node_id in store_ids:
                change_disk(cluster.get_data_directory(node_id),
                            cluster.directory / f"disk-of-{node_id}")
            for node_id in node_ids:
                cluster.start_node(node_id)

        def mount_disk(data_directory, disk):
            shutil.rmtree(data_directory)
            disk.rename(data_directory)

        def accept_loss(data_directory, _):
            shutil.rmtree(data_directory)
            data_directory.mkdir()
            (data_directory / "accept-data-loss").touch()

        restart_nodes(lambda data_directory, disk: data_directory.rename(disk))
        time.sleep(20)
        statuses = [cluster.try_api(f"/v1/takes/{take_id}")[0],
                    cluster.try_api("/v1/users/nobody", method="DELETE")[0]]
        restart_nodes(mount_disk)
        is_readable = bool(poll_until(lambda: cluster.hash_take(take_id) == expected_hash, 60, 1))
        restart_nodes(accept_loss)
        is_fresh = bool(poll_until(lambda: all(map(cluster.is_ready, store_ids)), 60, 1))
        return statuses == [503, 503] and is_readable and is_fresh, (
            f"a read and an erasure got {statuses}; readable afterwards: {is_readable}; "
            f"started afresh: {is_fresh}")


def check_case(prefix, base_port):
    control, case = map_in_parallel(
        lambda arguments: boot_without_mounts(prefix, *arguments),
        [(base_port, False), (base_port + 100, True)],
    )
    return Verdict(case[0], f"{case[1]} (control: {control[1]})", control[0])


if __name__ == "__main__":
    run_script(check_case, 20600)
