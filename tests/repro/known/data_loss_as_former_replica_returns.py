"""A former replica has the only intact copies of some takes, and returns while they are read.

store-3 is suspended until its groups have moved. The segment files of the three others are then
truncated, which stands in for the chunks that a move has not copied yet (WRONG-13).

Right (S16): a take that store-3 has gets 503 and then 200, but never 500 (data_loss).
Control: the reads start 8 s after store-3 has resumed.
"""

import os
import signal
import threading
import time

import fault_cluster
import stage
import wire_client

TAKE_COUNT = 40


def record_take(cluster, index):
    room = cluster.open_room()
    singer = wire_client.HttpMember(room, f"user-{index}")
    take_number = fault_cluster.begin_take(room)
    time.sleep(3)
    fault_cluster.upload_frames(singer, take_number, 0, 100)
    fault_cluster.end_take(singer)
    return room.wait_for_take()["take_id"]


def run_scenario(cluster, has_trigger):
    cluster.start_cluster(store_count=4)
    take_ids = stage.map_in_parallel(lambda index: record_take(cluster, index), range(TAKE_COUNT))
    time.sleep(2)
    former_replica = cluster.processes["store-3"]
    former_replica.send_signal(signal.SIGSTOP)
    time.sleep(28)
    for index in range(3):
        for path in cluster.get_data_directory(f"store-{index}").glob("takes-v1/segments/*"):
            os.truncate(path, 0)
    end_time = time.monotonic() + 15
    threading.Timer(3, former_replica.send_signal, [signal.SIGCONT]).start()
    if not has_trigger:
        time.sleep(11)

    def has_false_data_loss(take_id):
        statuses = set()
        while 200 not in statuses and time.monotonic() < end_time:
            statuses.add(cluster.try_api(f"/v1/takes/{take_id}")[0])
        return {200, 500} <= statuses

    error_count = sum(stage.map_in_parallel(has_false_data_loss, take_ids))
    return error_count == 0, f"{error_count} of {TAKE_COUNT} takes got data_loss, and then 200"


if __name__ == "__main__":
    fault_cluster.run_control_and_case(run_scenario, 26600)
