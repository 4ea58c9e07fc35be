"""An app is killed with every frame saved. Nine days later, its token's secret is retired.

A second cluster stands for the cluster after the rotation. The app calls cuckoo_upload_spool with
a short timeout at each of ten launches.

Right: some call returns CUCKOO_OK (K4), as before LOSS-30. Control: the secret is not retired.
"""

import contextlib
import os
import time

import client_app
import process_faults
import stage

TIMEOUT_MS = 2000
KILL_COUNT = 3
LAUNCH_COUNT = 10


def sing_and_kill(cluster, spool_directory):
    rooms = [cluster.create_room() for _ in range(KILL_COUNT)]
    singers = [
        client_app.join_app(room, "singer", tone_hz=400, spool_directory=spool_directory)
        for room in rooms
    ]
    stage.map_in_parallel(stage.Room.play_song, rooms)
    for singer in singers:
        singer.call_device("set_muted", True)
        stage.wait_until(lambda: singer.get_status()["unsaved_frame_count"] == 0, 20, "the saves")
    time.sleep(2)
    for room, singer in zip(rooms, singers):
        singer.kill_process()
        room.send_command("close")


def launch_repeatedly(cluster, spool_directory, urls):
    for launch_index in range(LAUNCH_COUNT):
        upload = process_faults.upload_spool(cluster, spool_directory, TIMEOUT_MS, urls)
        if upload["result"] == "OK":
            break
    figure = f"launch {launch_index + 1}: {upload['result']} {upload['message']}"
    return upload["result"] == "OK", figure


def check_case(cluster, get_urls=lambda rotated: rotated.client_urls):
    directories = [cluster.directory / name for name in ("control", "case")]
    stage.map_in_parallel(lambda directory: sing_and_kill(cluster, directory), directories)
    with contextlib.closing(stage.Cluster(cluster.prefix, cluster.base_port + 100)) as rotated:
        process_faults.preload_fault_library(cluster)
        os.environ["CLOCK_OFFSET_S"] = str(9 * process_faults.DAY_S)
        rotated.start_nodes(False)
        control = launch_repeatedly(cluster, directories[0], cluster.client_urls)
        case = launch_repeatedly(cluster, directories[1], get_urls(rotated))
    return stage.Verdict(case[0], f"{case[1]} (control: {control[1]})", control[0])


if __name__ == "__main__":
    stage.run_case(check_case, 19200)
