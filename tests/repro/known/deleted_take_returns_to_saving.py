"""The mixers lose etcd just as the stores seal a take. The backend reads it, and deletes it.

Expected (S9): after the acknowledged deletion, a read gets 404 and the room lists no take.
Control: the mixers keep etcd.
"""

import time

import fault_cluster
import stage
import wire_client


def run_scenario(cluster, has_trigger):
    mixer_proxy, store_proxy = map(cluster.insert_etcd_proxy, ("mixer", "store"))
    seals = []

    def cut_mixers_at_seal(data):
        if b"/seals/" + room.id.encode() in data:
            mixer_proxy.is_cut = has_trigger
            seals.append(data)

    def read_states():
        status, take = cluster.try_api(path)
        listed_takes = cluster.call_api(f"/v1/rooms/{room.id}/takes")["takes"]
        return take["state"] if status == 200 else status, [t["state"] for t in listed_takes]

    room = cluster.start_cluster().open_room()
    singer = wire_client.HttpMember(room, "ann")
    take_number = fault_cluster.begin_take(room)
    path = f"/v1/takes/{room.take_id}"
    time.sleep(2)
    fault_cluster.upload_frames(singer, take_number, 0, 50)
    store_proxy.on_request = cut_mixers_at_seal
    fault_cluster.end_take(singer)
    stage.wait_until(lambda: seals, 10, "the seal")
    time.sleep(1)
    before = read_states()
    status, _ = cluster.try_api(path, method="DELETE")
    time.sleep(5)
    after = read_states()
    return status != 200 or after == (404, []), f"{before}, DELETE {status}, 5 s later {after}"


if __name__ == "__main__":
    fault_cluster.run_control_and_case(run_scenario, 26400)
