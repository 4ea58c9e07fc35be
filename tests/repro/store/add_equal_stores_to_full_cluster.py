"""Other data fills the disks of three stores during songs, and the operator starts three empty
stores, as docs/runbooks/store-full.md says.

Trigger: the new disks have the same placement weight as the full ones.
Expected (S2, S12, L15; the fix of HANG-5): within 75 s every take is finished and a new room is
admitted, because the three new stores can hold everything.
Control: the new disks are much larger.
"""

import time

import stage
import store_cluster

TIMEOUT_S = 75


def run_scenario(cluster, has_equal_weights):
    cluster.start_cluster(uses_small_disks=True)
    rooms = cluster.start_songs(room_count=10, duration_s=12)
    for index in range(3):
        time.sleep(2)
        cluster.set_free_bytes(f"store-{index}", 250 * store_cluster.MIB)
    time.sleep(8)
    disk_bytes = 1900 * store_cluster.MIB if has_equal_weights else 1000 << 30
    for index in range(3, 6):
        cluster.add_store(f"store-{index}", disk_bytes=disk_bytes)

    def count_open_takes():
        return sum(cluster.get_take_state(room.take_id) != "finished" for room in rooms)

    def is_room_admitted():
        return cluster.send_request("POST", "/v1/rooms", {"seat_count": 2})[0] == 201

    is_recovered = stage.poll_until(
        lambda: count_open_takes() == 0 and is_room_admitted(), TIMEOUT_S, 2
    )
    cluster.log_step(cluster.describe_stores())
    return is_recovered, (
        f"{count_open_takes()} of {len(rooms)} takes are unfinished after up to {TIMEOUT_S} s, "
        f"and refusal_reason is '{cluster.call_api('/v1/status')['refusal_reason']}'"
    )


if __name__ == "__main__":
    store_cluster.enter_mount_namespace()
    store_cluster.run_control_and_case(run_scenario, 12300)
