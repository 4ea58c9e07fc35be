"""The spool's disk turns read-only during a take. The app stays online, leaves and is destroyed.

Every frame is saved and ENDED is CUCKOO_OK. The app then calls cuckoo_upload_spool twice, and twice
more once the disk is writable again. There is no kill and no reboot. The script needs root.

Right: no call returns CUCKOO_DATA_LOSS, because no frame was given up (K4).
Control: the disk stays writable.
"""

import subprocess
import time

import client_app
import process_faults
import stage


def set_mode(spool_directory, mode):
    """Uses the immutable attribute, because remount,ro is refused while a file is open."""
    change = ["chattr", "+i" if mode == "ro" else "-i", "{}", "+"]
    command = ["find", spool_directory, "!", "-type", "l", "-exec", *change]
    stage.wait_until(lambda: subprocess.run(command, check=False).returncode == 0, 10, "chattr")


def sing_take(cluster, mode, mount_path):
    room, spool_directory = cluster.create_room(), mount_path / f"spool-{mode}"
    app = client_app.join_app(room, "ann", tone_hz=440, spool_directory=spool_directory)
    stage.sleep_until(room.play_song() + 2)
    set_mode(spool_directory, mode)
    time.sleep(2)
    room.send_command("stop")
    end_result = app.leave_room(20)["end_result"]
    app.call_device("destroy_client")
    is_complete = client_app.wait_for_completeness(room)
    uploads = [process_faults.upload_spool(cluster, spool_directory, 10000) for _ in range(2)]
    set_mode(spool_directory, "rw")
    uploads += [process_faults.upload_spool(cluster, spool_directory, 10000) for _ in range(2)]
    results = [upload["result"] for upload in uploads]
    return "DATA_LOSS" not in results, (
        f"ENDED {end_result}, is_complete {is_complete}, uploads {results} {uploads[0]['message']}"
    )


def check_case(cluster):
    with client_app.mount_small_disk(cluster) as mount_path:
        control, case = stage.map_in_parallel(
            lambda mode: sing_take(cluster, mode, mount_path), ["rw", "ro"]
        )
    return stage.Verdict(case[0], f"{case[1]} (control: {control[1]})", control[0])


if __name__ == "__main__":
    client_app.enter_namespaces()
    subprocess.run(["mount", "-t", "tmpfs", "tmpfs", "/dev/shm"], check=True)
    stage.run_case(check_case, 19200)
