"""As kill_without_any_space.py, but the disk and /dev/shm have no free inode either."""

import contextlib
import itertools
import subprocess
import threading
import time
from pathlib import Path

import kill_without_any_space


def consume_inodes(directories, is_stopped):
    """Also takes the inodes that the app frees."""
    indexes = itertools.count()
    while not is_stopped.is_set():
        for directory in directories:
            with contextlib.suppress(OSError):
                (directory / f"inode-{next(indexes)}").touch()


@contextlib.contextmanager
def exhaust_inodes(cluster, mount_path, app):
    subprocess.run(["mount", "-o", "remount,nr_inodes=200", "/dev/shm"], check=True)
    directories, is_stopped = [mount_path, Path("/dev/shm")], threading.Event()
    thread = threading.Thread(target=consume_inodes, args=(directories, is_stopped), daemon=True)
    for directory in directories:
        (directory / "filler").touch()
    thread.start()
    time.sleep(2)
    with kill_without_any_space.fill_both_filesystems(cluster, mount_path, app):
        yield
    is_stopped.set()
    thread.join()
    for directory in directories:
        for path in list(directory.glob("inode-*")):
            path.unlink()


if __name__ == "__main__":
    kill_without_any_space.run_with_fault(exhaust_inodes)
