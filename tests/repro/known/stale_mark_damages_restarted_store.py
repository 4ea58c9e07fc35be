"""mixer-2 is frozen while store-0 gets a new disk, is rebuilt, and later restarts.

Once every store is up, store-2 dies, and mixer-2 resumes.

Right (S10): with one store down, the take stays readable and rooms are admitted.
Control: mixer-2 freezes after the rebuild instead of before it.
"""

import shutil
import signal
import time

import fault_cluster
import wire_client


def restart_store(cluster, node_id, is_wiped):
    cluster.stop_node(node_id)
    if is_wiped:
        shutil.rmtree(cluster.get_data_directory(node_id))
    cluster.start_node(node_id)
    time.sleep(3)

    def are_stores_up():
        nodes = cluster.call_api("/v1/status")["nodes"]
        return all(node["state"] == "up" for node in nodes if node["id"].startswith("store"))

    fault_cluster.retry_call(are_stores_up, 60, "every store to be up")
    time.sleep(3)


def run_scenario(cluster, has_trigger):
    cluster.start_cluster()
    room = cluster.open_room()
    singer = wire_client.HttpMember(room, "ann")
    take_number = fault_cluster.begin_take(room)
    time.sleep(3)
    fault_cluster.upload_frames(singer, take_number, 0, 100)
    fault_cluster.end_take(singer)
    room.wait_for_take()

    mixer = cluster.processes["mixer-2"]
    if has_trigger:
        mixer.send_signal(signal.SIGSTOP)
    restart_store(cluster, "store-0", is_wiped=True)
    mixer.send_signal(signal.SIGSTOP)
    restart_store(cluster, "store-0", is_wiped=False)
    cluster.kill_nodes("store-2")
    time.sleep(3)
    expected_hash = cluster.hash_take(room.take_id)
    mixer.send_signal(signal.SIGCONT)
    time.sleep(45)
    result = cluster.hash_take(room.take_id)
    status, _ = cluster.try_api("/v1/rooms", {"seat_count": 2})
    return isinstance(result, str) and result == expected_hash and status == 201, (
        f"before the mixer resumes, the read returns {expected_hash}; 45 s later it returns "
        f"{result}, and a new room gets {status}"
    )


if __name__ == "__main__":
    fault_cluster.run_control_and_case(run_scenario, 26400)
