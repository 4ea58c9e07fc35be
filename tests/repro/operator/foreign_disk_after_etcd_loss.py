"""Every node stops, etcd is replaced, and one of four stores boots on another cluster's disk.

Trigger: no map in etcd is confirmed, so that store keeps writing its own instead of refusing.
Expected (O16, S10; HANG-2): the three intact stores confirm their map, and every take is readable.
Control: etcd keeps its data, so the store refuses to join.
"""

import shutil
import signal

from deployment import Deployment, map_in_parallel, poll_until, run_script
from stage import Verdict

FOREIGN_STORE_ID = "store-0"
TAKE_COUNT = 4
# After a restart of every node, the takes wait this long for the fourth store (S14).
LOST_TIMEOUT_S = 20
RECOVERY_TIMEOUT_S = 75


def mount_foreign_disk(cluster):
    with Deployment(cluster.prefix, cluster.base_port + 200) as other:
        other.start_cluster().record_take()
        other.stop_node("store-0")
        data_directory = cluster.get_data_directory(FOREIGN_STORE_ID)
        shutil.rmtree(data_directory)
        shutil.copytree(other.get_data_directory("store-0"), data_directory)


def count_unreadable_takes(prefix, base_port, replaces_etcd):
    settings = {"store": {"lost_timeout_s": LOST_TIMEOUT_S}}
    with Deployment(prefix, base_port, settings=settings) as cluster:
        hashes = cluster.start_cluster(store_count=4).record_takes(TAKE_COUNT)
        node_ids = [node_id for node_id in cluster.processes if not node_id.startswith("etcd")]
        for node_id in node_ids:
            cluster.stop_node(node_id, signal.SIGINT)
        mount_foreign_disk(cluster)
        if replaces_etcd:
            cluster.replace_etcd_cluster()
        for node_id in node_ids:
            cluster.start_node(node_id)

        def count_failures():
            results = map_in_parallel(cluster.hash_take, list(hashes))
            return sum(result not in hashes.values() for result in results)

        poll_until(lambda: count_failures() == 0, RECOVERY_TIMEOUT_S, 1)
        print(f"replaces_etcd={replaces_etcd}:", cluster.run_cli("status")[1], sep="\n")
        for node_id in cluster.list_node_ids("store"):
            print(*(cluster.directory / f"{node_id}.log").read_text().splitlines()[-3:], sep="\n")
        return count_failures()


def check_case(prefix, base_port):
    control, case = map_in_parallel(
        lambda arguments: count_unreadable_takes(prefix, *arguments),
        [(base_port, False), (base_port + 100, True)],
    )
    figure = (
        f"{case} of {TAKE_COUNT} takes are unreadable after {RECOVERY_TIMEOUT_S} s "
        f"(control: {control})"
    )
    return Verdict(case == 0, figure, control == 0)


if __name__ == "__main__":
    run_script(check_case, 20600)
