"""store-2 is down for a moment, and store-0 and store-1 acknowledge an upload of 100 frames.

Both then crash. store-0 restarts without its last fraction of a second of writes, as on a disk that
ignores cache flushes. store-2 restarts, and store-1 stays down for 60 s. No operator acts, and no
mixer, coordinator or etcd member restarts.

Right: the take is not finished, or its first revision has all 200 acknowledged frames. Control:
store-0 loses no write.
"""

import time

import fault_cluster
import hidden_rollback
import stage
import wire_client


def run_scenario(cluster, has_trigger):
    cluster.start_cluster()
    room = cluster.open_room()
    singer = wire_client.HttpMember(room, "ann")
    take_number = fault_cluster.begin_take(room)
    time.sleep(5)
    fault_cluster.upload_frames(singer, take_number, 0, 100)
    with hidden_rollback.lose_writes(cluster, has_trigger):
        fault_cluster.upload_frames(singer, take_number, 100, 100)
    crash_time = time.monotonic()
    fault_cluster.end_take(singer)
    take = stage.poll_until(lambda: cluster.find_finished_take(room.take_id), 60, 0.5)
    elapsed_s = time.monotonic() - crash_time
    cluster.start_node("store-1")
    take = take or room.wait_for_take()
    frame_count = fault_cluster.count_stem_frames(take)

    def has_all_frames():
        newest = cluster.find_finished_take(room.take_id)
        return newest and fault_cluster.count_stem_frames(newest) == 200

    return frame_count == 200, (
        f"revision {take['revision']} has {frame_count} of 200 acknowledged frames {elapsed_s:.0f} "
        "s "
        f"after the crash (interval {cluster.rollback_s:.2f} s); all are back after store-1 "
        "returns: "
        f"{bool(stage.poll_until(has_all_frames, 40, 0.5))}"
    )


if __name__ == "__main__":
    fault_cluster.run_control_and_case(run_scenario, 20000)
