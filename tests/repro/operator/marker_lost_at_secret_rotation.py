"""etcd is lost, every node restarts, and the stores boot on their own machines without mounts.

Trigger: cluster_secret_file has just been changed for step 2 of a rotation ("new, old").
Expected (S15, O16, O18, P8): a read and an erasure get 503 until the disks are back.
Control: the file is still that of step 1 ("old, new").
"""

import os
import shutil
import signal
import time

from deployment import Deployment, map_in_parallel, poll_until, run_script
from stage import Verdict


def boot_without_mounts(prefix, base_port, has_trigger):
    """Returns whether every answer was right, and the answers."""
    with Deployment(prefix, base_port) as cluster:
        secret_path = cluster.secrets_directory / "cluster-secret"
        old_secret, new_secret = secret_path.read_text().strip(), os.urandom(32).hex()
        secret_path.write_text(f"{old_secret}\n{new_secret}\n")
        [(take_id, expected_hash)] = cluster.start_cluster().record_takes(1).items()
        store_ids = cluster.list_node_ids("store")
        node_ids = cluster.list_node_ids("mixer") + cluster.list_node_ids("coordinator") + store_ids
        if has_trigger:
            secret_path.write_text(f"{new_secret}\n{old_secret}\n")
        for node_id in node_ids:
            cluster.stop_node(node_id, signal.SIGKILL)
        cluster.replace_etcd_cluster()
        for node_id in store_ids:
            cluster.get_data_directory(node_id).rename(cluster.directory / f"disk-of-{node_id}")
        for node_id in node_ids:
            cluster.start_node(node_id)
        time.sleep(25)
        read_status = cluster.try_api(f"/v1/takes/{take_id}")[0]
        erasure_status, erasure = cluster.try_api("/v1/users/user-0", method="DELETE")
        for node_id in store_ids:
            cluster.stop_node(node_id, signal.SIGINT)
            shutil.rmtree(cluster.get_data_directory(node_id))
            (cluster.directory / f"disk-of-{node_id}").rename(cluster.get_data_directory(node_id))
        for node_id in store_ids:
            cluster.start_node(node_id)
        has_audio = bool(poll_until(lambda: cluster.hash_take(take_id) == expected_hash, 60, 1))
        return [read_status, erasure_status] == [503, 503] and has_audio, (
            f"the read got {read_status}, the erasure {erasure_status} with is_complete="
            f"{erasure.get('is_complete')}; the user's audio is served afterwards: {has_audio}")


def check_case(prefix, base_port):
    control, case = map_in_parallel(
        lambda arguments: boot_without_mounts(prefix, *arguments),
        [(base_port, False), (base_port + 100, True)],
    )
    return Verdict(case[0], f"{case[1]} (control: {control[1]})", control[0])


if __name__ == "__main__":
    run_script(check_case, 20600)
