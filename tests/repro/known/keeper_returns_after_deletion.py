"""Two of four stores are down while a take is deleted. They return, and the other two crash.

etcd then loses its data, every node restarts but store-1, and store-0 has its disk from before the
deletion.

Right (S22): the take does not return, because the coordinator ran long enough to give the
deletion's write marks to the store outside the take's group. Control: store-0 loses no write.
"""

import shutil
import signal
import subprocess
import time

import fault_cluster
import stage


def run_scenario(cluster, has_trigger):
    cluster.settings["store"] = {"lost_timeout_s": 20}
    cluster.start_cluster(store_count=4)
    # Half of the groups are on both store-0 and store-1.
    take_ids = list(cluster.record_takes(12))
    directory = cluster.get_data_directory("store-0")
    snapshot_directory = directory.with_name("store-0-snapshot")
    cluster.kill_nodes("store-2", "store-3")
    cluster.processes["store-0"].send_signal(signal.SIGSTOP)
    time.sleep(0.1)
    subprocess.run(["cp", "-a", directory, snapshot_directory], check=True)
    cluster.processes["store-0"].send_signal(signal.SIGCONT)
    take = next(filter(None, stage.map_in_parallel(cluster.find_finished_take, take_ids)))
    path = f"/v1/takes/{take['take_id']}"
    cluster.call_api(path, method="DELETE")
    cluster.kill_nodes("store-0", "store-1")
    time.sleep(1)
    for node_id in ("store-2", "store-3"):
        cluster.start_node(node_id)
    time.sleep(7)

    node_ids = [node_id for node_id in cluster.processes if not node_id.startswith("etcd")]
    cluster.kill_nodes(*node_ids)
    cluster.replace_etcd_cluster()
    if has_trigger:
        shutil.rmtree(directory)
        snapshot_directory.rename(directory)
    for node_id in ("store-0", *node_ids):
        cluster.start_node(node_id)
    stage.poll_until(lambda: cluster.try_api(path)[0] in (200, 404), 45, 0.5)
    status = cluster.try_api(path)[0]
    return status == (503 if has_trigger else 404), f"the deleted take gets {status}"


if __name__ == "__main__":
    fault_cluster.run_control_and_case(run_scenario, 20200)
