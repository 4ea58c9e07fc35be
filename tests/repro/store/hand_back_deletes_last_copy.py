"""A former replica is started to hand back a take whose three current copies have a bad chunk.

store-2 stops with an intact copy, and store-3 replaces it. One bit then flips in the same chunk on
store-0, store-1 and store-3, between two scrubber passes, and a read reports "no replica has an
intact copy". As docs/runbooks/store-disk-damaged.md says, the operator starts the former replica.

Right: the former replica hands the take back, and every frame is readable again within 60 s.
Control: the current replicas are restarted first, so that their scrubbers have seen the bad chunk.
"""

import signal
import time

import stage
import store_cluster

CURRENT_IDS = ["store-0", "store-1", "store-3"]
FORMER_ID = "store-2"


def count_copies(cluster, node_id, payload):
    return sum(path.read_bytes().count(payload) for path in cluster.list_segment_files(node_id))


def flip_bit(cluster, node_id, payload):
    for path in cluster.list_segment_files(node_id):
        while (offset := path.read_bytes().find(payload)) >= 0:
            with path.open("r+b") as file:
                file.seek(offset + 20)
                file.write(bytes([payload[20] ^ 1]))


def restart_stores(cluster, node_ids):
    for node_id in node_ids:
        cluster.stop_node(node_id, signal.SIGINT)
        cluster.start_node(node_id)
    time.sleep(8)


def run_scenario(cluster, is_damage_unscrubbed):
    cluster.start_cluster()
    rooms = cluster.record_takes(room_count=8, duration_s=4)
    expected_frames = {room.take_id: cluster.read_frames(room.take_id) for room in rooms}
    all_payloads = [frame[3] for frames in expected_frames.values() for frame in frames]
    payloads = {
        take_id: next(frame[3] for frame in frames[50:] if all_payloads.count(frame[3]) == 1)
        for take_id, frames in expected_frames.items()
    }
    time.sleep(2)

    cluster.stop_node(FORMER_ID, signal.SIGINT)
    cluster.add_store("store-3")
    stage.wait_until(
        lambda: cluster.get_stores().get("store-3", {}).get("usage", {}).get("group_count") == 256,
        90,
        "store-3 to replace store-2",
    )
    cluster.wait_for_stores_up(CURRENT_IDS)
    for payload in payloads.values():
        if not all(
            count_copies(cluster, node_id, payload) for node_id in [*CURRENT_IDS, FORMER_ID]
        ):
            raise RuntimeError("a store lacks a frame before the fault")
        for node_id in CURRENT_IDS:
            flip_bit(cluster, node_id, payload)
    if not is_damage_unscrubbed:
        restart_stores(cluster, CURRENT_IDS)
    cluster.log_step(
        f"read before {FORMER_ID} starts: {cluster.read_frames(rooms[0].take_id)[:200]}"
    )

    def list_unreadable_takes():
        return [i for i, frames in expected_frames.items() if cluster.read_frames(i) != frames]

    cluster.start_node(FORMER_ID)
    if not stage.poll_until(lambda: not list_unreadable_takes(), 30, 2):
        cluster.log_step(f"{cluster.describe_stores()}; restarting all, to run their scrubbers")
        restart_stores(cluster, [*CURRENT_IDS, FORMER_ID])
        stage.poll_until(lambda: not list_unreadable_takes(), 22, 2)
    unreadable_ids = list_unreadable_takes()
    destroyed_count = sum(
        not any(count_copies(cluster, node_id, payload) for node_id in [*CURRENT_IDS, FORMER_ID])
        for payload in payloads.values()
    )
    return not unreadable_ids, (
        f"{len(unreadable_ids)} of {len(rooms)} takes are unreadable after the former replica "
        f"started; the last intact copy of {destroyed_count} is no longer on any disk"
    )


if __name__ == "__main__":
    store_cluster.run_control_and_case(run_scenario, 12200)
