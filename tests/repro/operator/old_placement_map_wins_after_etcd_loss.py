"""After the etcd-lost runbook, the first store to start has a disk that was restored from a backup.

Trigger: store-0's disk is copied. store-1 and store-2 are then replaced by store-3 and store-4
(start, drain, stop, retire). Later all nodes stop and etcd loses its data. store-0 is restored from
the copy, and starts 20 s before store-3 and store-4, whose disks are intact and hold every take.
Expected (O16, S13, B2): every finished take is readable, and new rooms are admitted.
Control: the same, but store-3 and store-4 start 20 s before store-0.
"""

import os
import shutil
import signal
import time

from deployment import Deployment, map_in_parallel, poll_until, run_script, wait_until
from stage import Verdict

TAKE_COUNT = 4
RECOVERY_TIMEOUT_S = float(os.environ.get("RECOVERY_TIMEOUT_S", 60))


def replace_store(cluster, old_id, new_id):
    cluster.start_node(new_id)
    cluster.wait_for_nodes()
    status, output = cluster.run_cli("node", "drain", old_id)
    if status != 0:
        raise RuntimeError(output)
    cluster.stop_node(old_id)


def recover_cluster(prefix, base_port, first_store_ids):
    """Returns the count of unreadable takes, and the HTTP status of a request for a room."""
    with Deployment(prefix, base_port) as cluster:
        hashes = cluster.start_cluster().record_takes(TAKE_COUNT)
        cluster.stop_node("store-0")
        shutil.copytree(cluster.get_data_directory("store-0"), cluster.directory / "backup")
        cluster.start_node("store-0")
        replace_store(cluster, "store-1", "store-3")
        replace_store(cluster, "store-2", "store-4")
        for node_id in ("store-1", "store-2"):
            wait_until(
                lambda: cluster.try_api(f"/v1/nodes/{node_id}", method="DELETE")[0] == 200,
                30,
                node_id,
            )
        cluster.wait_for_nodes()

        node_ids = [node_id for node_id in cluster.processes if node_id != "etcd-0"]
        for node_id in node_ids:
            cluster.stop_node(node_id, signal.SIGINT)
        shutil.rmtree(cluster.get_data_directory("store-0"))
        shutil.copytree(cluster.directory / "backup", cluster.get_data_directory("store-0"))
        cluster.replace_etcd_cluster()
        later_ids = [n for n in node_ids if n.startswith("store") and n not in first_store_ids]
        for node_id in set(node_ids) - set(later_ids):
            cluster.start_node(node_id)
        time.sleep(20)
        for node_id in later_ids:
            cluster.start_node(node_id)

        def list_failures():
            results = map_in_parallel(cluster.hash_take, list(hashes))
            return [
                result for result, expected in zip(results, hashes.values()) if result != expected
            ]

        def request_room():
            return cluster.try_api("/v1/rooms", {})[0]

        poll_until(lambda: not list_failures() and request_room() == 201, RECOVERY_TIMEOUT_S, 1)
        print(
            f"first {first_store_ids}: failed reads "
            f"{list_failures()}\n{cluster.run_cli('status')[1]}"
        )
        return len(list_failures()), request_room()


def check_case(prefix, base_port):
    control, case = map_in_parallel(
        lambda arguments: recover_cluster(prefix, *arguments),
        [(base_port, ["store-3", "store-4"]), (base_port + 100, ["store-0"])],
    )
    figure = (
        f"{case[0]} of {TAKE_COUNT} takes are unreadable and a new room gets {case[1]}, up to "
        f"{RECOVERY_TIMEOUT_S:.0f} s after every store started (control: {control[0]}, "
        f"{control[1]})"
    )
    return Verdict(case == (0, 201), figure, control == (0, 201))


if __name__ == "__main__":
    run_script(check_case, 21600)
