"""The mixers lose etcd just as the stores seal a take, so the room's record still lists it.

The coordinator then loses etcd for one read, and regains it.

Right (S9): once a read has returned the take as finished, no later read returns it as saving.
Control: the coordinator keeps etcd.
"""

import time

import fault_cluster
import stage
import wire_client


def run_scenario(cluster, has_trigger):
    mixer_proxy, store_proxy, coordinator_proxy = map(
        cluster.insert_etcd_proxy, ("mixer", "store", "coordinator")
    )

    def cut_mixers_at_seal(data):
        if b"/seals/" + room.id.encode() in data:
            mixer_proxy.is_cut = True

    def read_state():
        status, take = cluster.try_api(f"/v1/takes/{room.take_id}")
        return take["state"] if status == 200 else status

    room = cluster.start_cluster().open_room()
    singer = wire_client.HttpMember(room, "ann")
    take_number = fault_cluster.begin_take(room)
    time.sleep(2)
    fault_cluster.upload_frames(singer, take_number, 0, 50)
    store_proxy.on_request = cut_mixers_at_seal
    fault_cluster.end_take(singer)
    stage.wait_until(lambda: mixer_proxy.is_cut, 10, "the seal")
    time.sleep(2)
    coordinator_proxy.is_cut = has_trigger
    states = [read_state()]
    coordinator_proxy.is_cut = False
    time.sleep(3)
    states.append(read_state())
    return states != ["finished", "saving"], f"consecutive reads return {states}"


if __name__ == "__main__":
    fault_cluster.run_control_and_case(run_scenario, 26400)
