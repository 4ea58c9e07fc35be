"""An app is killed between songs and relaunched as the guide says: cuckoo_upload_spool, then join.

The room starts a song after the upload has returned CUCKOO_OK and before the user has joined
again. The user joins 2 s into the song, sings to its end, leaves, and uploads the spool once
more.

Right: the take becomes complete, since the killed run captured nothing for it and its spool was
available. Control: the relaunched app joins without calling cuckoo_upload_spool first.
"""

import time

import client_app
import stage

SONG_S = 8


def relaunch_app(cluster, uploads_at_launch):
    """Returns whether the take is complete, and a description."""
    spool_directory = cluster.directory / f"spool-{uploads_at_launch}"
    options = {"voice": stage.make_voice(SONG_S), "spool_directory": spool_directory}
    room = cluster.create_room()
    client_app.join_app(room, "friend", voice=stage.make_voice(SONG_S, seed=2))
    killed = client_app.join_app(room, "singer", **options)
    time.sleep(1)
    killed.kill_process()
    relaunched = client_app.App(cluster, room.create_ticket("singer"), **options)
    if uploads_at_launch:
        print(f"upload at launch: {relaunched.call_device('upload_spool', 5000)}")
    start_time = room.play_song()
    stage.sleep_until(start_time + 2)
    relaunched.join_room()
    stage.sleep_until(start_time + SONG_S)
    room.send_command("stop")
    room.wait_for_take()
    status = relaunched.leave_room()
    relaunched.call_device("destroy_client")
    upload = relaunched.call_device("upload_spool", 70000)
    is_complete = client_app.wait_for_completeness(room)
    versions = [entry["version"] for entry in room.find_participant("singer")["declarations"]]
    return is_complete, (
        f"is_complete {is_complete}, declaration versions {versions}; ENDED "
        f"{status['end_result']}, "
        f"{client_app.format_counts(status)}; last upload {upload['result']}; "
        f"{len(list(spool_directory.glob('*/*')))} files left in the spool"
    )


def check_case(cluster):
    (is_control_correct, control_figure), (is_correct, figure) = stage.map_in_parallel(
        lambda uploads_at_launch: relaunch_app(cluster, uploads_at_launch), [False, True]
    )
    print(f"control: {control_figure}")
    return stage.Verdict(is_correct, figure, is_control_correct)


if __name__ == "__main__":
    stage.run_case(check_case, 16400)
