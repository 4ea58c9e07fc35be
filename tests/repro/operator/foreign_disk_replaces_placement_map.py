"""A store is added to a healthy cluster with a data_dir that another cluster has used.

Trigger: a second cluster, with its own secrets, etcd and node ids, runs for a few seconds and is
stopped. One of its data directories is given to a new, fourth store of the first cluster.
Expected (S10, S13, S24): one store's disk cannot harm the others. Whether the new store refuses the
directory or is added, every take stays readable and new rooms are admitted.
Control: the fourth store has an empty data_dir.
"""

import os
import shutil
import signal
import time

from deployment import Deployment, map_in_parallel, poll_until, run_script
from stage import Verdict

TAKE_COUNT = 4
RECOVERY_TIMEOUT_S = float(os.environ.get("RECOVERY_TIMEOUT_S", 60))


def create_foreign_directory(prefix, base_port, destination):
    settings = {f"store-{index}": {"id": f"store-staging{index}"} for index in range(3)}
    with Deployment(prefix, base_port, settings=settings) as staging:
        for node_id in ("etcd-0", *settings):
            staging.start_node(node_id)
        if not poll_until(lambda: all(map(staging.is_ready, settings)), 60):
            raise TimeoutError("the second cluster's stores are not ready")
        time.sleep(2)
        staging.stop_node("store-0")
        shutil.copytree(staging.get_data_directory("store-0"), destination)


def add_store(prefix, base_port, uses_foreign_directory):
    """Returns the count of unreadable takes, and the HTTP status of a request for a room."""
    with Deployment(prefix, base_port) as cluster:
        hashes = cluster.start_cluster().record_takes(TAKE_COUNT)
        if uses_foreign_directory:
            create_foreign_directory(prefix, base_port + 100, cluster.get_data_directory("store-3"))
        cluster.start_node("store-3")
        time.sleep(10)

        def list_failures():
            results = map_in_parallel(cluster.hash_take, list(hashes))
            return [
                result for result, expected in zip(results, hashes.values()) if result != expected
            ]

        def request_room():
            return cluster.try_api("/v1/rooms", {})[0]

        if list_failures():
            print("takes are unreadable, so store-3 is stopped again")
            cluster.stop_node("store-3", signal.SIGINT)
        poll_until(lambda: not list_failures() and request_room() == 201, RECOVERY_TIMEOUT_S, 1)
        print(f"foreign {uses_foreign_directory}: failed reads {list_failures()}")
        print(
            cluster.run_cli("status")[1], (cluster.directory / "store-3.log").read_text(), sep="\n"
        )
        return len(list_failures()), request_room()


def check_case(prefix, base_port):
    control, case = map_in_parallel(
        lambda arguments: add_store(prefix, *arguments),
        [(base_port, False), (base_port + 100, True)],
    )
    figure = (
        f"{case[0]} of {TAKE_COUNT} takes are unreadable and a new room gets {case[1]}, after up "
        "to "
        f"{RECOVERY_TIMEOUT_S:.0f} s (control: {control[0]}, {control[1]})"
    )
    return Verdict(case == (0, 201), figure, control == (0, 201))


if __name__ == "__main__":
    run_script(check_case, 20100)
