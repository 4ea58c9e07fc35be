"""Two of three stores are down for 8 s as a song stops. `cuckoo take export` starts meanwhile.

Expected: the export waits while the take is saving, and exits 0. Control: one store is down.
"""

import time

import fault_cluster
import wire_client

OUTAGE_S = 8


def run_scenario(cluster, has_trigger):
    room = cluster.start_cluster().open_room()
    singer = wire_client.HttpMember(room, "ann")
    take_number = fault_cluster.begin_take(room)
    time.sleep(2)
    fault_cluster.upload_frames(singer, take_number, 0, 50)
    store_ids = cluster.list_node_ids("store")[:1 + has_trigger]
    cluster.kill_nodes(*store_ids)
    fault_cluster.end_take(singer)
    export = cluster.start_cli(
        "take", "export", room.take_id, "--output-dir", cluster.directory / "export"
    )
    time.sleep(OUTAGE_S)
    status, take = cluster.try_api(f"/v1/takes/{room.take_id}")
    for store_id in store_ids:
        cluster.start_node(store_id)
    exit_status = export.wait(60)
    return exit_status == 0, (
        f"read in the outage: {take.get('state', status)}; export exits {exit_status}: "
        f"{export.log_path.read_text().splitlines()[-1]}"
    )


if __name__ == "__main__":
    fault_cluster.run_control_and_case(run_scenario, 26400)
