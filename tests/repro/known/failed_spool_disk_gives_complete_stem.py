"""The spool's disk turns read-only, or hangs, while a singer is offline for 6 s. The app is killed.

The disk recovers, and the relaunched app calls cuckoo_upload_spool. The hang is strace's delay of
openat. The script needs root.

Right: a take that lacks captured frames is not complete. Control: the disk has no fault.
"""

import contextlib
import os
import subprocess
from pathlib import Path

import client_app
import fault_cluster
import spool_faults
import stage


@contextlib.contextmanager
def make_disk_read_only(mount_path, _app):
    # As after a disk error. remount,ro is refused while a file is open for writing.
    command = ["mount", "-o", "remount,abort", mount_path]
    stage.wait_until(lambda: subprocess.run(command).returncode == 0, 5, "a read-only remount")
    yield
    stage.wait_until(lambda: not _app.process.is_alive(), 10, "the app's exit")
    spool_faults.mount_again(mount_path)


@contextlib.contextmanager
def hang_disk(_mount_path, app):
    pid = app.process.pid
    options = ["-e", "trace=openat", "-e", "inject=openat:delay_enter=300s"]
    tracer = subprocess.Popen(["strace", "-f", "-qq", "-o", os.devnull, "-p", str(pid), *options])
    try:
        status_path = Path(f"/proc/{pid}/status")
        stage.wait_until(
            lambda: f"TracerPid:\t{tracer.pid}\n" in status_path.read_text(), 10, "strace"
        )
        yield
    finally:
        tracer.kill()
        tracer.wait()


def check_case(cluster):
    def check_fault(inject_fault):
        lost_count, is_complete, figure = spool_faults.sing_and_upload(cluster, inject_fault, 6)
        return lost_count <= 2 or not is_complete, f"{inject_fault.__name__}: {figure}"

    faults = [spool_faults.inject_no_fault, make_disk_read_only, hang_disk]
    return fault_cluster.make_verdict(*stage.map_in_parallel(check_fault, faults))


if __name__ == "__main__":
    client_app.enter_namespaces()
    stage.run_case(check_case, 21000, uses_proxy=True)
