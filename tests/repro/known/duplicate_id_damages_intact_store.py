"""store-2 is down. A second process runs under store-0's id for 4 s, and is then stopped.

In one case it is a new store with a copied configuration and an empty data_dir. In the other it is
a frozen predecessor that resumes (the fault of WRONG-44). No client writes meanwhile, so the
remaining store-0 and store-1 have every acknowledged write.

Right (S10, S14): the take is readable again within 45 s of that stop. Control: no second process.
"""

import signal
import time

import deployment
import fault_cluster
import stage
import wire_client


def run_scenario(cluster, trigger):
    cluster.settings["store-5"] = {"id": "store-0", "rack": "rack-0"}
    cluster.start_cluster()
    room = cluster.open_room()
    singer = wire_client.HttpMember(room, "ann")
    take_number = fault_cluster.begin_take(room)
    time.sleep(3)
    fault_cluster.upload_frames(singer, take_number, 0, 100)
    fault_cluster.end_take(singer)
    room.wait_for_take()
    expected_hash = cluster.hash_take(room.take_id)
    if trigger == "resumed predecessor":
        cluster.processes["store-0"].send_signal(signal.SIGSTOP)
        time.sleep(6)
        cluster.start_node("store-5")
        time.sleep(8)
        stage.wait_until(lambda: cluster.get_node_states()["store-0"] == "up", 60, "the rebuild")
    cluster.kill_nodes("store-2")
    time.sleep(2)
    if trigger == "resumed predecessor":
        cluster.processes["store-0"].send_signal(signal.SIGCONT)
        time.sleep(4)
        cluster.stop_node("store-0")
    elif trigger == "copied configuration":
        cluster.start_node("store-5")
        time.sleep(4)
        cluster.stop_node("store-5")
    time.sleep(5)
    stage.poll_until(lambda: cluster.hash_take(room.take_id) == expected_hash, 40, 1)
    result = cluster.hash_take(room.take_id)
    state = cluster.get_node_states()["store-0"]
    return result == expected_hash, f"{trigger}: the read returns {result}, and store-0 is {state}"


def check_case(prefix, base_port):
    triggers = ["no second process", "copied configuration", "resumed predecessor"]

    def run_on_own_cluster(index):
        with fault_cluster.FaultCluster(prefix, base_port + 100 * index) as cluster:
            return run_scenario(cluster, triggers[index])

    return fault_cluster.make_verdict(*stage.map_in_parallel(run_on_own_cluster, range(3)))


if __name__ == "__main__":
    deployment.run_script(check_case, 26000)
