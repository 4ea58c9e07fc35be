"""An offline app is closed in order between songs, and the device reboots before its next launch.

cuckoo_destroy_client returns before any song has begun. The friend then sings a take, in which the
closed app still has its seat. The reboot is a new, empty /dev/shm, so the script needs root.

Right: the app captured nothing, so the upload returns CUCKOO_OK and the take becomes complete.
Control: the upload runs before the reboot.
"""

import subprocess

import client_app
import stage


def mount_shared_memory():
    subprocess.run(["mount", "-t", "tmpfs", "tmpfs", "/dev/shm"], check=True)


def close_app_before_song(cluster, name):
    room, link = cluster.create_room(), stage.Link()
    client_app.join_app(room, "friend", tone_hz=440)
    singer = client_app.join_app(
        room, "singer", link=link, spool_directory=cluster.directory / name
    )
    link.is_offline = True
    singer.call_device("destroy_client")
    singer.kill_process()
    stage.sleep_until(room.play_song() + 3)
    room.send_command("stop")
    return room


def upload_spool(cluster, name, room):
    """Returns whether the outcome is correct, and a description."""
    app = client_app.App(cluster, spool_directory=cluster.directory / name)
    upload, repeated = [app.call_device("upload_spool", 20000) for _ in range(2)]
    is_complete = client_app.wait_for_completeness(room)
    return upload["result"] == "OK" and is_complete, (
        f"the upload returned {upload['result']} ({upload['message']}), then "
        f"{repeated['result']}; is_complete {is_complete}"
    )


def check_case(cluster):
    control_room, room = stage.map_in_parallel(
        lambda name: close_app_before_song(cluster, name), ["control", "rebooted"]
    )
    is_control_correct, control_figure = upload_spool(cluster, "control", control_room)
    print(f"control: {control_figure}")
    mount_shared_memory()
    return stage.Verdict(*upload_spool(cluster, "rebooted", room), is_control_correct)


if __name__ == "__main__":
    client_app.enter_namespaces()
    mount_shared_memory()
    stage.run_case(check_case, 19200, uses_proxy=True)
