"""A frozen store resumes at its replacement's address, without etcd, and reaches peers and mixers.

store-2 is frozen, and a store with its id, its advertised address and an empty data_dir rebuilds.
While store-1 is stopped, one take is recorded, one is deleted and one user is erased. store-0 and
the replacement are killed, the first store-2 resumes while cut off from etcd, and store-1 starts.

Trigger: the first store-2 was rebuilt on an empty disk earlier, and has not restarted since.
Right (S9, S22): 503 or the correct answer, because every mixer shows it the replacement's mark.
Control: the first store-2 has restarted once since its rebuild.
"""

import shutil
import signal
import time

import deployment
import fault_cluster

OBSERVATION_S = 40


def start_store(cluster, node_id):
    cluster.start_node(node_id)
    time.sleep(3)
    deployment.wait_until(
        lambda: cluster.is_ready(node_id) and cluster.get_node_states()["store-2"] == "up",
        60,
        "store-2 to be up",
    )
    time.sleep(3)


def run_scenario(cluster, has_trigger):
    def get_listen_port(node_id):
        return int(cluster.get_address(node_id, 0).split(":")[1])

    address_proxy = fault_cluster.TcpProxy(cluster.base_port + 95, get_listen_port("store-2"))
    settings = {"id": "store-2", "rack": "rack-2", "advertise": address_proxy.url.split("//")[1]}
    cluster.settings.update({"store-2": dict(settings), "store-3": dict(settings)})
    etcd_proxy = cluster.insert_etcd_proxy("store-2")
    deleted_take_id, erased_take_id = cluster.start_cluster().record_takes(2)
    cluster.stop_node("store-2")
    shutil.rmtree(cluster.get_data_directory("store-2"))
    start_store(cluster, "store-2")
    if not has_trigger:
        cluster.stop_node("store-2")
        start_store(cluster, "store-2")

    cluster.processes["store-2"].send_signal(signal.SIGSTOP)
    address_proxy.is_cut = etcd_proxy.is_cut = True
    time.sleep(7)
    address_proxy.target_port, address_proxy.is_cut = get_listen_port("store-3"), False
    start_store(cluster, "store-3")
    cluster.stop_node("store-1")
    time.sleep(3)
    new_take_id = cluster.record_take()
    cluster.call_api(f"/v1/takes/{deleted_take_id}", method="DELETE")
    erasure = cluster.call_api("/v1/users/user-1", method="DELETE")
    if not erasure["is_complete"]:
        raise RuntimeError(f"the erasure is incomplete: {erasure}")
    cluster.kill_nodes("store-0", "store-3")
    address_proxy.target_port = get_listen_port("store-2")
    cluster.processes["store-2"].send_signal(signal.SIGCONT)
    cluster.start_node("store-1")

    counts = [0, 0, 0]
    deadline = time.monotonic() + OBSERVATION_S
    while time.monotonic() < deadline:
        new, deleted, erased = deployment.map_in_parallel(
            lambda take_id: cluster.try_api(f"/v1/takes/{take_id}"),
            [new_take_id, deleted_take_id, erased_take_id],
        )
        counts[0] += new[0] == 404
        counts[1] += deleted[0] == 200
        counts[2] += erased[0] == 200 and "user-1" in str(erased[1])
        time.sleep(0.5)
    trust = cluster.get_metrics("store-2").get("cuckoo_store_trust")
    return not any(counts), (
        f"{counts[0]} reads of a finished take got 404, {counts[1]} returned a deleted take and "
        f"{counts[2]} an erased user; cuckoo_store_trust of store-2 is {trust}"
    )


if __name__ == "__main__":
    fault_cluster.run_control_and_case(run_scenario, 26400)
