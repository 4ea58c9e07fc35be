"""Three stores fill up one after the other while rooms sing, and the operator starts more stores.

The stores cross the 256 MiB limit 2 s apart, so each lacks chunks of open takes that another has.
The songs end. As docs/runbooks/store-full.md says, the operator starts new, empty stores (three).

Right: placement groups move to the new stores, saving resumes, and within 90 s every take is
finished and a new room is admitted. Control: the songs end before the stores fill up.
"""

import time

import stage
import store_cluster

OLD_IDS = ["store-0", "store-1", "store-2"]
NEW_IDS = ["store-3", "store-4", "store-5"]
TIMEOUT_S = 90


def run_scenario(cluster, fills_during_songs):
    cluster.start_cluster(uses_small_disks=True)
    rooms = cluster.start_songs(room_count=16, duration_s=12)
    if not fills_during_songs:
        for room in rooms:
            room.wait_for_take()
    for node_id in OLD_IDS:
        time.sleep(2)
        cluster.set_free_bytes(node_id, 250 * store_cluster.MIB)
    time.sleep(10)
    for node_id in NEW_IDS:
        cluster.add_store(node_id, disk_bytes=1000 << 30)

    def count_open_takes():
        return sum(cluster.get_take_state(room.take_id) != "finished" for room in rooms)

    def is_room_admitted():
        return cluster.send_request("POST", "/v1/rooms", {"seat_count": 2})[0] in (200, 201)

    start_time = time.monotonic()
    is_recovered = stage.poll_until(
        lambda: count_open_takes() == 0 and is_room_admitted(), TIMEOUT_S, 2
    )
    cluster.log_step(cluster.describe_stores())
    stores = cluster.get_stores()
    moved_count = sum(stores[node_id].get("usage", {}).get("group_count", 0) for node_id in NEW_IDS)
    return is_recovered, (
        f"{time.monotonic() - start_time:.0f} s after three stores were added, they have "
        f"{moved_count} of 768 replicas, {count_open_takes()} of {len(rooms)} takes are "
        "unfinished, "
        f"and refusal_reason is '{cluster.call_api('/v1/status')['refusal_reason']}'"
    )


if __name__ == "__main__":
    store_cluster.enter_mount_namespace()
    store_cluster.run_control_and_case(run_scenario, 12300)
