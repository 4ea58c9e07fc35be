"""The spool's disk and /dev/shm both fill up, the singer is offline for 8 s, and the app is killed.

Right: the upload returns CUCKOO_DATA_LOSS, and abandoned_frame_count is within a second of the
frames that are lost (K3). The script needs root.
"""

import contextlib
import re
import subprocess
from functools import partial
from pathlib import Path

import client_app
import spool_faults
import stage


@contextlib.contextmanager
def fill_both_filesystems(_cluster, mount_path, app):
    paths = mount_path, Path("/dev/shm")
    for path in paths:
        client_app.fill_disk(path)
    yield
    app.process.join()
    for path in paths:
        client_app.free_disk(path)


def check_case(cluster, inject_fault):
    lost_count, is_complete, text = spool_faults.sing_and_upload(cluster, inject_fault, 8)
    match = re.search(r"DATA_LOSS with (\d+)", text)
    is_counted = match and abs(int(match[1]) - lost_count) <= stage.FRAME_RATE
    return stage.Verdict(is_counted and not is_complete, text, lost_count > 2 * stage.FRAME_RATE)


def run_with_fault(inject_fault):
    client_app.enter_namespaces()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=16m", "tmpfs", "/dev/shm"], check=True)
    stage.run_case(
        lambda cluster: check_case(cluster, partial(inject_fault, cluster)), 21100, uses_proxy=True
    )


if __name__ == "__main__":
    run_with_fault(fill_both_filesystems)
