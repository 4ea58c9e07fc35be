"""A shared spool has 40 logs of takes that ended 7.5 days ago, and 8 logs of a new take.

The old logs get 404, and are retried until they are 8 days old. `cuckoo upload` runs four times
with a timeout of 10 s. Each log is from a `cuckoo sing` that was killed during its take.

Right: the new take becomes complete. Control: the same 8 logs of another take, in their own spool.
"""

import os
import time

import client_app
import process_faults
import stage

AGE_S = round(7.5 * process_faults.DAY_S)
OLD_TAKE_COUNT = 5


def sing_and_suspend(cluster, spool_directory):
    room = stage.Room(cluster, cluster.call_api("/v1/rooms", {"seat_count": 8})["room_id"])
    options = ["--input", cluster.directory / "voice.wav", "--spool-dir", spool_directory]
    link = stage.Link()
    singers = [room.join_cli("sing", f"singer-{index}", *options, link=link) for index in range(8)]
    stage.sleep_until(room.play_song() + 0.5)
    link.is_offline = True
    time.sleep(2)
    for singer in singers:
        cluster.pause_process(singer.pid)  # It keeps its files from the next room's singers.
    room.send_command("close")
    return room


def kill_singers(cluster):
    for process in cluster.processes:
        if process.pid in cluster.paused_pids:
            process.kill()
            process.wait()
    cluster.paused_pids.clear()


def upload_repeatedly(cluster, spool_directory, room):
    """Returns the count of incomplete stems in the take of room, and the last output."""
    for _ in range(4):
        _, output = cluster.run_cli("upload", "--spool-dir", spool_directory, "--timeout-s", 10)
    client_app.wait_for_completeness(room, 5)
    participants = room.get_take()["description"]["participants"]
    return sum(not participant.get("is_complete") for participant in participants), output


def check_case(cluster):
    process_faults.preload_fault_library(cluster)
    stage.write_wav(cluster.directory / "voice.wav", stage.make_voice(10))
    directories = [cluster.directory / "own", cluster.directory / "shared"]
    old_rooms = [sing_and_suspend(cluster, directories[1]) for _ in range(OLD_TAKE_COUNT)]
    old_rooms[-1].wait_for_take()
    for role in ("coordinator", "mixer"):
        for index in range(3):
            process_faults.restart_node(cluster, f"{role}-{index}", AGE_S)
    time.sleep(3)
    os.environ["CLOCK_OFFSET_S"] = str(AGE_S)
    rooms = [sing_and_suspend(cluster, directory) for directory in directories]
    kill_singers(cluster)
    control, case = stage.map_in_parallel(
        lambda index: upload_repeatedly(cluster, directories[index], rooms[index]), [0, 1]
    )
    print(f"control: {control}")
    figure = f"{case[0]} of the new take's 8 stems are incomplete after 4 uploads: {case[1]}"
    return stage.Verdict(case[0] == 0, figure, control[0] == 0)


if __name__ == "__main__":
    stage.run_case(check_case, 21600, uses_proxy=True)
