"""A store's machine fails while it seals revision 2 of 8 takes, and etcd loses its data.

The store has won the seal in etcd and has written the new state to its own disk, but its packets to
the other stores are lost. A new, empty etcd starts (docs/runbooks/etcd-lost.md). The singer uploads
more frames, the other stores seal, and revision 2 is read. Then the store restarts with its disk.
Which of two manifests wins depends on their hashes, hence 8 takes. The script needs root, for
nftables in a network namespace of its own.

Right: every read of ?revision=2 of a take has the same content. Control: etcd restarts with its
data.
"""

import subprocess
import threading
import time

import psutil

import fault_cluster
import stage
import wire_client

TAKE_COUNT = 8
STORE_IDS = ["store-0", "store-1", "store-2"]


def cut_store_from_nodes(cluster, store_id):
    """Drops the packets of the store's open connections, except those to itself and to etcd."""
    connections = [
        c for c in psutil.Process(cluster.processes[store_id].pid).connections("tcp") if c.raddr
    ]
    exempt_ports = {c.laddr.port for c in connections} | set(
        range(cluster.base_port + 90, cluster.base_port + 100)
    )
    rules = "".join(
        f"tcp sport {c.laddr.port} tcp dport {c.raddr.port} drop\n"
        for c in connections
        if c.raddr.port not in exempt_ports
    )
    table = (
        f"table inet cut{cluster.base_port} "
        f"{{\nchain input {{\ntype filter hook input priority 0;\n{rules}}}\n}}\n"
    )
    subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)


def run_scenario(cluster, has_trigger):
    proxies = {store_id: cluster.insert_etcd_proxy(store_id) for store_id in STORE_IDS}
    cluster.start_cluster()
    room, singers_by_take = cluster.open_room(), {}
    for _ in range(TAKE_COUNT):
        singer = wire_client.HttpMember(room, f"singer-{len(singers_by_take)}")
        take_number = fault_cluster.begin_take(room)
        time.sleep(1.3)
        fault_cluster.upload_frames(singer, take_number, 0, 10)
        fault_cluster.end_take(singer)
        singers_by_take[take_number] = singer
    room.wait_for_take()
    time.sleep(2)

    def upload_to_all_takes(first_frame_index):
        stage.map_in_parallel(
            lambda number: fault_cluster.retry_call(
                lambda: fault_cluster.upload_frames(
                    singers_by_take[number], number, first_frame_index, 10
                ),
                30,
                "an upload",
            ),
            list(singers_by_take),
        )

    def read_second_revisions():
        takes = [cluster.call_api(f"/v1/takes/{room.id}-{n}?revision=2") for n in singers_by_take]
        return [fault_cluster.count_stem_frames(take) for take in takes]

    sealer_ids, has_decision = [], threading.Event()

    def hold_decision(store_id, data):
        if b"rooms/revisions/" in data and not has_decision.is_set():
            proxies[store_id].forwards_responses.clear()
            sealer_ids.append(store_id)
            has_decision.set()

    for store_id, proxy in proxies.items():
        proxy.on_request = lambda data, store_id=store_id: hold_decision(store_id, data)
    upload_to_all_takes(10)
    cluster.stop_node("coordinator-0")  # It would relay a burst of seals past the stores' proxies.
    if not has_decision.wait(30):
        raise TimeoutError("no store wrote a revision's decision to etcd within 30 s")
    sealer_id = sealer_ids[0]
    time.sleep(0.2)  # The other takes' seals reach the same step.
    cut_store_from_nodes(cluster, sealer_id)
    proxies[sealer_id].forwards_responses.set()
    time.sleep(0.4)
    cluster.kill_nodes(sealer_id)
    for proxy in proxies.values():
        proxy.is_cut = True  # For the stores, etcd's outage begins here.
    cluster.start_node("coordinator-0")
    upload_to_all_takes(20)
    if has_trigger:
        cluster.replace_etcd_cluster()
    else:
        cluster.kill_nodes("etcd-0")
        cluster.start_node("etcd-0")
    for proxy in proxies.values():
        proxy.is_cut = False
    first_counts = fault_cluster.retry_call(read_second_revisions, 60, "revision 2")
    cluster.start_node(sealer_id)
    cluster.wait_for_nodes()
    time.sleep(10)
    second_counts = fault_cluster.retry_call(read_second_revisions, 60, "revision 2")
    changed_count = sum(first != second for first, second in zip(first_counts, second_counts))
    return changed_count == 0, (
        f"revision 2 changed in {changed_count} of {TAKE_COUNT} takes: its frame counts were "
        f"{first_counts}, then {second_counts}"
    )


if __name__ == "__main__":
    fault_cluster.enter_network_namespace()
    fault_cluster.run_control_and_case(run_scenario, 20600)
