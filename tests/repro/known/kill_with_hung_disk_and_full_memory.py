"""As kill_without_any_space.py, but the disk is frozen instead of full."""

import contextlib
import subprocess
from pathlib import Path

import client_app
import kill_without_any_space


@contextlib.contextmanager
def freeze_disk(_cluster, mount_path, app):
    subprocess.run(["fsfreeze", "-f", mount_path], check=True)
    try:
        client_app.fill_disk(Path("/dev/shm"))
        yield
    finally:
        subprocess.run(["fsfreeze", "-u", mount_path], check=True)
    app.process.join()
    client_app.free_disk(Path("/dev/shm"))


if __name__ == "__main__":
    kill_without_any_space.run_with_fault(freeze_disk)
