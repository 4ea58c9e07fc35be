"""The mixers are frozen from before the song's end until 4 s after it.

Right: the take's timeline stops at the song's frame_count (C8). Control: they keep running.
"""

import stage

SONG_FRAME_COUNT = 250


def count_timeline_ticks(cluster, freezes_mixers):
    room = cluster.create_room()
    room.send_command("set_song", song={"id": "song", "frame_count": SONG_FRAME_COUNT})
    room.join_phone("singer", voice=stage.make_voice(12))
    pids = [node["pid"] for node in cluster.list_nodes() if node["id"].startswith("mixer")]
    start_time = room.play_song()
    if freezes_mixers:
        stage.sleep_until(start_time + 1)
        for pid in pids:
            cluster.pause_process(pid)
        stage.sleep_until(start_time + 9)
        for pid in pids:
            cluster.resume_process(pid)
    segments = room.wait_for_take()["description"]["segments"]
    return segments[-1]["start_tick"] - segments[0]["start_tick"]


def check_case(cluster):
    control, tick_count = (count_timeline_ticks(cluster, value) for value in (False, True))
    figure = f"{tick_count} ticks for {SONG_FRAME_COUNT} frames (control: {control})"
    return stage.Verdict(tick_count == SONG_FRAME_COUNT, figure, control == SONG_FRAME_COUNT)


if __name__ == "__main__":
    stage.run_case(check_case, 21700)
