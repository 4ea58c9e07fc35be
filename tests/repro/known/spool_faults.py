"""Sings offline with a spool on a faulty disk, kills the app, and uploads the spool. Requires
root."""

import contextlib
import os
import subprocess
import time

import client_app
import stage


def sing_and_upload(cluster, inject_fault, offline_s, recover_disk=contextlib.nullcontext):
    """Returns the count of captured frames that the take lacks, is_complete, and a description.

    The context inject_fault(mount_path, app) lasts from the start of the outage until the kill.
    The context recover_disk(mount_path) yields the mount point from which the spool is uploaded.
    """
    with client_app.mount_small_disk(cluster, f"disk-{os.urandom(4).hex()}") as mount_path:
        room, link = cluster.create_room(), stage.Link()
        singer = client_app.join_app(
            room, "singer", tone_hz=400, link=link, spool_directory=mount_path / "spool"
        )
        stage.sleep_until(room.play_song() + 2)
        link.is_offline = True
        with inject_fault(mount_path, singer):
            time.sleep(offline_s)
            status = singer.get_status()
            singer.process.kill()
        singer.process.join()
        with recover_disk(mount_path) as recovered_path:
            room.send_command("stop")
            relaunched_app = client_app.App(cluster, spool_directory=recovered_path / "spool")
            upload = relaunched_app.call_device("upload_spool", 20000)
    captured_count = status["saved_frame_count"] + status["unsaved_frame_count"]
    lost_count = max(0, captured_count - len(room.list_stored_frames("singer")))
    is_complete = room.get_take()["is_complete"]
    return (
        lost_count,
        is_complete,
        (
            f"{lost_count} of {captured_count} captured frames are lost, is_complete is "
            f"{is_complete}, "
            f"and the upload returned {upload['result']} with {upload['abandoned_frame_count']} "
            "abandoned"
        ),
    )


def inject_no_fault(_mount_path, _app):
    return contextlib.nullcontext()


def mount_again(mount_path):
    """Unmounts the image of client_app.mount_small_disk, and mounts it again."""
    subprocess.run(["umount", mount_path], check=True)
    subprocess.run(["mount", "-o", "loop", f"{mount_path}.img", mount_path], check=True)
