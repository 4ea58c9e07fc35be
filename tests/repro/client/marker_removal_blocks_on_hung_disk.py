"""An app is killed offline. At the next launch, writes to the spool's disk hang, and reads work.

Right: cuckoo_upload_spool saves the frames and returns within timeout_ms (K4), plus the 3 s that
it took before MISS-64. Control: the disk is healthy. The script needs root.
"""

import subprocess
import threading

import client_app
import process_faults
import stage

TIMEOUT_S = 4
FREEZE_S = 15


def upload_after_kill(cluster, is_frozen):
    with client_app.mount_small_disk(cluster, f"disk-{is_frozen}") as mount_path:
        client_app.fill_spool(cluster, mount_path / "spool", 3, is_killed=True)
        timer = threading.Timer(FREEZE_S, subprocess.run, [["fsfreeze", "-u", mount_path]])
        if is_frozen:
            timer.start()
            subprocess.run(["fsfreeze", "-f", mount_path], check=True)
        upload = process_faults.upload_spool(cluster, mount_path / "spool", 1000 * TIMEOUT_S)
        if is_frozen:
            timer.join()
    return upload["duration_s"] <= TIMEOUT_S + 3 and upload["saved_frame_count"] > 100, (
        f"{upload['result']} after {upload['duration_s']} s, {client_app.format_counts(upload)}"
    )


def check_case(cluster):
    control, case = stage.map_in_parallel(
        lambda is_frozen: upload_after_kill(cluster, is_frozen), [False, True]
    )
    return stage.Verdict(case[0], f"{case[1]} (control: {control[1]})", control[0])


if __name__ == "__main__":
    client_app.enter_namespaces()
    stage.run_case(check_case, 19200, uses_proxy=True)
