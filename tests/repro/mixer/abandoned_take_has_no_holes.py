"""A singer mutes for 2 s of a song without a length. The app and all mixers then die.

The mixers restart, nobody returns, and the song times out. Right: each position of the stem
is in its ranges or holes (S6). Control: the same without the restart of the mixers.
"""

import time

import client_app
import room_support
import stage


def sing_take(cluster, restarts_mixers):
    room = cluster.create_room()
    singer = client_app.join_app(room, "ann", tone_hz=440)
    room.play_song()
    for is_muted in (False, True, False):
        singer.call_device("set_muted", is_muted)
        time.sleep(2)
    singer.kill_process()
    if restarts_mixers:
        mixers = room_support.list_role(cluster, "mixer")
        room_support.kill_processes([mixer["pid"] for mixer in mixers])
        for mixer in mixers:
            room_support.start_mixer(cluster, mixer["id"])
    stem = room.wait_for_take(120)["stems"][0]
    stored_count, hole_count = (
        sum(entry["frame_count"] for entry in stem[key]) for key in ("ranges", "holes")
    )
    rendered_count = len(room.read_stem("ann")) // stage.FRAME_SAMPLES
    return stored_count + hole_count == rendered_count, (
        f"{stored_count} positions in ranges, {hole_count} in holes, {rendered_count} in the WAV"
    )


def check_case(cluster):
    control, case = sing_take(cluster, False), sing_take(cluster, True)
    return stage.Verdict(case[0], f"{case[1]} (control: {control[1]})", control[0])


if __name__ == "__main__":
    stage.run_case(check_case, 21400)
