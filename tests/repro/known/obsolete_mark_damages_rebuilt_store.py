"""A late upload arrives while store-2 restarts. store-0's disk is then replaced, and it rebuilds.

Once every store has been up for 5 s, store-2 dies and store-0 restarts on its intact disk.

Right (S14): the take is unavailable for 15 s (30 s are allowed here), and no operator is needed.
Control: the upload arrives after store-2's restart, so the coordinator keeps no write mark.
"""

import shutil
import time

import fault_cluster
import stage
import wire_client


def start_store(cluster, node_id):
    cluster.start_node(node_id)
    time.sleep(3)
    cluster.wait_for_nodes()


def run_scenario(cluster, has_trigger):
    cluster.start_cluster()
    room = cluster.open_room()
    singer = wire_client.HttpMember(room, "ann")
    take_number = fault_cluster.begin_take(room)
    time.sleep(3)
    fault_cluster.upload_frames(singer, take_number, 0, 100)
    fault_cluster.end_take(singer)
    room.wait_for_take()
    cluster.stop_node("store-2")
    if has_trigger:
        fault_cluster.upload_frames(singer, take_number, 100, 10)
    start_store(cluster, "store-2")
    if not has_trigger:
        fault_cluster.upload_frames(singer, take_number, 100, 10)

    cluster.stop_node("store-0")
    shutil.rmtree(cluster.get_data_directory("store-0"))
    start_store(cluster, "store-0")
    time.sleep(5)

    cluster.kill_nodes("store-0", "store-2")
    cluster.start_node("store-0")
    start_time = time.monotonic()
    is_readable = stage.poll_until(lambda: isinstance(cluster.hash_take(room.take_id), str), 75, 1)
    elapsed_s = time.monotonic() - start_time
    reports_loss = "has lost synced writes" in cluster.processes["store-0"].log_path.read_text()
    return is_readable and elapsed_s <= 30, (
        f"{elapsed_s:.0f} s after the restart, the read returns {cluster.hash_take(room.take_id)}; "
        f"store-0 logs a loss of synced writes: {reports_loss}"
    )


if __name__ == "__main__":
    fault_cluster.run_control_and_case(run_scenario, 26400)
