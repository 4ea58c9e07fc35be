"""A killed app keeps its seat through a second take, and is next launched nine days later.

Right: the first upload reports the frames as lost and the next returns CUCKOO_OK, so the documented
loop of uploads ends (K4). Control: no second take. The nine days are wall clock offsets of the
coordinators and of the app.
"""

import os
import time

import client_app
import process_faults
import stage

CLOCK_OFFSET_S = 9 * process_faults.DAY_S


def record_takes(cluster, has_second_take):
    spool_directory = cluster.directory / f"spool-{has_second_take}"
    room, _ = client_app.fill_spool(cluster, spool_directory, 2, is_killed=True)
    if has_second_take:
        time.sleep(1)
        room.play_song()
    room.send_command("close")
    room.wait_for_take()
    return spool_directory


def check_case(cluster):
    directories = stage.map_in_parallel(lambda flag: record_takes(cluster, flag), [False, True])
    time.sleep(3)
    process_faults.preload_fault_library(cluster)
    for node in cluster.list_nodes():
        if node["role"] == "coordinator":
            process_faults.restart_node(cluster, node["id"], CLOCK_OFFSET_S)
    os.environ["CLOCK_OFFSET_S"] = str(CLOCK_OFFSET_S)
    control, case = [
        [process_faults.upload_spool(cluster, directory, 6000) for _ in range(4)]
        for directory in directories
    ]
    return stage.Verdict(
        case[-1]["result"] == "OK",
        f"uploads returned {[upload['result'] for upload in case]}: {case[-1]['message']} "
        f"(control: {[upload['result'] for upload in control]})",
        control[-1]["result"] == "OK",
    )


if __name__ == "__main__":
    stage.run_case(check_case, 19200, uses_proxy=True)
