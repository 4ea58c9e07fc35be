"""A take records past its song's frame_count, after a seek near the end or while etcd has no
quorum.

Cases: a seek to 5 frames before the end, without a fault; two etcd members paused for 10 s over
the song's end. Control: a song that plays to its end.

Right (C8, C7): the take stops at frame_count, and what the singer says afterwards is not saved.
"""

import time

import psutil

import stage

SONG_FRAMES = 300


def count_extra_frames(cluster, trigger):
    room = cluster.create_room()
    room.join_phone("ana", tone_hz=450)
    room.send_command("set_song", song={"id": "song", "frame_count": SONG_FRAMES})
    start_time = room.play_song()
    stage.sleep_until(start_time + 3)
    if trigger == "seek":
        room.send_command("seek", frame_index=SONG_FRAMES - 5)
    elif trigger == "etcd":
        processes = psutil.Process().children(recursive=True)
        pids = [process.pid for process in processes if process.name() == "etcd"][:2]
        for pid in pids:
            cluster.pause_process(pid)
        time.sleep(10)
        for pid in pids:
            cluster.resume_process(pid)
    extra_count = sum(index >= SONG_FRAMES for index in room.list_stored_frames("ana"))
    print(
        f"{trigger}: frame_count {room.get_take()['frame_count']}, {extra_count} frames past the "
        "end"
    )
    return extra_count


def check_case(cluster):
    control, *seeks = stage.map_in_parallel(
        lambda trigger: count_extra_frames(cluster, trigger), ["control", "seek", "seek", "seek"]
    )
    outage = count_extra_frames(cluster, "etcd")
    return stage.Verdict(
        max(seeks) == outage == 0,
        f"frames saved past the end of a song of {SONG_FRAMES}: {seeks} after seeks, "
        f"{outage} after the etcd outage",
        control == 0,
    )


if __name__ == "__main__":
    stage.run_case(check_case, 11800)
