"""/dev/shm is full and the spool's disk works. An offline app is killed during a take.

Right: the disk has every frame, so the upload returns CUCKOO_OK and the take becomes complete
(docs/libcuckoo.md, The spool, which excepts only a disk and shared memory that are both full).
Control: /dev/shm has space. The script needs root.
"""

import subprocess
from pathlib import Path

import client_app
import process_faults
import stage


def sing_take(cluster, name):
    room, status = client_app.fill_spool(cluster, cluster.directory / name, 3, is_killed=True)
    upload = process_faults.upload_spool(cluster, cluster.directory / name, 20000)
    is_complete = client_app.wait_for_completeness(room)
    return upload["result"] == "OK" and is_complete, (
        f"the upload saved {upload['saved_frame_count']} of {status['unsaved_frame_count']} frames "
        f"and returned {upload['result']}; is_complete {is_complete}"
    )


def check_case(cluster):
    control = sing_take(cluster, "control")
    client_app.fill_disk(Path("/dev/shm"))
    case = sing_take(cluster, "case")
    return stage.Verdict(case[0], f"{case[1]} (control: {control[1]})", control[0])


if __name__ == "__main__":
    client_app.enter_namespaces()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=16m", "tmpfs", "/dev/shm"], check=True)
    stage.run_case(check_case, 19200, uses_proxy=True)
