"""All mixers restart during a song without a length, and the singer's app is relaunched.

The singer sings on, is muted for the last 5 s, and the backend stops the song. Right: each played
position is in the stem's ranges or holes (S6), and the stem ends where the room stopped (A9).
Control: the same without the restart of the mixers.
"""

import time

import client_app
import room_support
import stage


def sing_take(cluster, restarts_mixers):
    room = cluster.create_room()
    singer = client_app.join_app(room, "ann", tone_hz=440)
    room.play_song()
    time.sleep(3)
    singer.kill_process()
    if restarts_mixers:
        mixers = room_support.list_role(cluster, "mixer")
        room_support.kill_processes([mixer["pid"] for mixer in mixers])
        for mixer in mixers:
            room_support.start_mixer(cluster, mixer["id"])
    time.sleep(8)
    singer = client_app.join_app(room, "ann", tone_hz=440)
    time.sleep(5)
    room.send_command("set_muted", user_id="ann", flag=True)
    time.sleep(5)
    played_count = room.send_command("stop")["segment"]["left_frame_index"]
    stem = room.wait_for_take()["stems"][0]
    singer.kill_process()
    stored_count, hole_count = (
        sum(entry["frame_count"] for entry in stem[key]) for key in ("ranges", "holes")
    )
    rendered_count = len(room.read_stem("ann")) // stage.FRAME_SAMPLES
    return played_count == stored_count + hole_count == rendered_count, (
        f"{played_count} positions played, {stored_count} in ranges, {hole_count} in holes, "
        f"{rendered_count} in the WAV"
    )


def check_case(cluster):
    control, case = sing_take(cluster, False), sing_take(cluster, True)
    return stage.Verdict(case[0], f"{case[1]} (control: {control[1]})", control[0])


if __name__ == "__main__":
    stage.run_case(check_case, 21400)
