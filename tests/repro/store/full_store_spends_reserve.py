"""One store has 48 MiB free while the other two keep saving 120 MB of new takes.

No other program writes to that disk. The operator then deletes every take to get space back.

Right: a store under 256 MiB "refuses frames and repairs", and keeps a reserve so that deletions
work even with no space (docs/runbooks/store-full.md). So within 45 s of the deletions, the deleted
audio is gone from its disk and it is `up`. Control: the store has 600 MiB free.
"""

import random

import stage
import store_cluster
import upload_client

FULL_ID = "store-2"


def record_takes(cluster, take_count):
    return stage.map_in_parallel(
        lambda _: upload_client.record_uploaded_take(cluster, frame_count=1000), range(take_count)
    )


def count_takes_on_disk(cluster, rooms):
    segments = [path.read_bytes() for path in cluster.list_segment_files(FULL_ID) if path.exists()]
    payloads = [random.choice(room.frames)[3] for room in rooms]
    return sum(any(payload in segment for segment in segments) for payload in payloads)


def run_scenario(cluster, is_store_full):
    cluster.start_cluster(uses_small_disks=True)
    old_rooms = [upload_client.record_uploaded_take(cluster, frame_count=100)]
    free_mib = 48 if is_store_full else 600
    cluster.set_free_bytes(FULL_ID, free_mib * store_cluster.MIB)
    rooms = list(old_rooms)
    for _ in range(3):
        rooms += record_takes(cluster, 16)
        has_reserve = (cluster.get_store_directory(FULL_ID) / "reserved-space").exists()
        cluster.log_step(
            f"{FULL_ID} has {cluster.get_free_bytes(FULL_ID) / store_cluster.MIB:.1f} MiB free, "
            f"reserved-space exists: {has_reserve}"
        )
    least_free_bytes = cluster.get_free_bytes(FULL_ID)
    for room in rooms:
        status, body = cluster.send_request("DELETE", f"/v1/takes/{room.take_id}")
        if status != 200:
            raise RuntimeError(f"deleting take {room.take_id} got {status}: {body}")
    is_recovered = stage.poll_until(
        lambda: cluster.are_stores_up([FULL_ID]) and count_takes_on_disk(cluster, rooms) == 0, 45, 3
    )
    cluster.log_step(f"last log line: {cluster.read_node_log(FULL_ID).splitlines()[-1][:300]}")
    return is_recovered, (
        f"{FULL_ID} went from {free_mib} MiB to {least_free_bytes / store_cluster.MIB:.1f} MiB "
        "free; "
        f"after all {len(rooms)} takes were deleted it is "
        f"'{cluster.get_stores()[FULL_ID]['state']}', "
        f"has {cluster.get_free_bytes(FULL_ID) / store_cluster.MIB:.1f} MiB free and still holds "
        f"audio of {count_takes_on_disk(cluster, rooms)}"
    )


if __name__ == "__main__":
    store_cluster.enter_mount_namespace()
    store_cluster.run_control_and_case(run_scenario, 12400)
