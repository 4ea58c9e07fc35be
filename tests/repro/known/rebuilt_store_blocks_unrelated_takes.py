"""Of six stores, store-5 goes down, and store-4 restarts with an empty disk.

Each of 24 rooms tries to record a take. Those that succeed do not depend on both stores. Once
store-4 has had 45 s to rebuild, store-3 goes down, and those rooms record another take.

Right: each of these takes finishes within 30 s of its end. Control: store-4 keeps running.
"""

import contextlib
import shutil
import time

import fault_cluster
import stage
import wire_client

ROOM_COUNT = 24


def is_take_recorded(room, timeout_s):
    singer = wire_client.HttpMember(room, "ann")
    take_number = fault_cluster.begin_take(room)
    time.sleep(1.5)
    with contextlib.suppress(stage.ApiError):
        fault_cluster.upload_frames(singer, take_number, 0, 20)
    fault_cluster.end_take(singer)
    return bool(
        stage.poll_until(lambda: room.cluster.find_finished_take(room.take_id), timeout_s, 1)
    )


def run_scenario(cluster, has_trigger):
    cluster.start_cluster(store_count=6)
    time.sleep(5)
    cluster.wait_for_nodes()
    rooms = [cluster.open_room() for _ in range(ROOM_COUNT)]
    cluster.kill_nodes("store-5")
    if has_trigger:
        cluster.kill_nodes("store-4")
        shutil.rmtree(cluster.get_data_directory("store-4"))
        cluster.start_node("store-4")
    fault_time = time.monotonic()
    time.sleep(25)
    results = stage.map_in_parallel(lambda room: is_take_recorded(room, 8), rooms)
    rooms = [room for room, is_recorded in zip(rooms, results) if is_recorded]
    first_take_ids = [room.take_id for room in rooms]
    stage.sleep_until(fault_time + 45)
    trust = cluster.get_metrics("store-4")["cuckoo_store_trust"]
    cluster.kill_nodes("store-3")
    results = stage.map_in_parallel(lambda room: is_take_recorded(room, 45), rooms)
    unreadable_count = stage.map_in_parallel(cluster.find_finished_take, first_take_ids).count(None)
    return all(results), (
        f"{results.count(False)} of {len(rooms)} takes are unfinished 45 s after their end, and "
        f"{unreadable_count} earlier takes are unreadable; store-4 had trust {trust:.0f}"
    )


if __name__ == "__main__":
    fault_cluster.run_control_and_case(run_scenario, 20800)
