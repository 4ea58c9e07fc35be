"""store-2 is down for a moment, while the backend deletes one take and erases the singer of
another.

store-0 and store-1 then crash. store-0 restarts without its last fraction of a second of writes, as
on a disk that ignores cache flushes. store-2 restarts, and store-1 stays down. No operator acts.

Right: for 60 s no read returns a frame of the deleted take or of the erased user. Control: store-0
loses no write.
"""

import time

import fault_cluster
import hidden_rollback
import stage
import wire_client


def record_take(cluster, user_id):
    room = cluster.open_room()
    singer = wire_client.HttpMember(room, user_id)
    take_number = fault_cluster.begin_take(room)
    time.sleep(3)
    fault_cluster.upload_frames(singer, take_number, 0, 100)
    fault_cluster.end_take(singer)
    take_id = room.wait_for_take()["take_id"]
    room.send_command("close")  # An erasure would otherwise wait for the paused mixers.
    return take_id


def run_scenario(cluster, has_trigger):
    cluster.start_cluster()
    take_ids = stage.map_in_parallel(lambda user_id: record_take(cluster, user_id), ["ann", "bob"])
    time.sleep(3)
    with hidden_rollback.lose_writes(cluster, has_trigger):
        _, erasure = stage.map_in_parallel(
            lambda path: cluster.call_api(path, method="DELETE"),
            [f"/v1/takes/{take_ids[0]}", "/v1/users/bob"],
        )

    def read_frame_counts():
        pages = [cluster.try_api(f"/v1/takes/{take_id}/frames") for take_id in take_ids]
        if all(status in (200, 404) for status, _ in pages):
            return [len(page["frames"]) if status == 200 else 0 for status, page in pages]
        return None

    crash_time = time.monotonic()
    deleted_count, erased_count = stage.poll_until(read_frame_counts, 60, 0.5) or (0, 0)
    return deleted_count == erased_count == 0, (
        f"{time.monotonic() - crash_time:.0f} s after the crash (interval {cluster.rollback_s:.2f} "
        "s), "
        f"reads return {deleted_count} frames of the deleted take and {erased_count} of the erased "
        f"user, whose erasure had is_complete {erasure['is_complete']}"
    )


if __name__ == "__main__":
    fault_cluster.run_control_and_case(run_scenario, 20200)
