"""Apps on libcuckoo, and the device that holds their spool."""

import contextlib
import errno
import itertools
import json
import os
import select
import subprocess
import time
from pathlib import Path

from .api import FRAME_RATE
from .polling import DEFAULT_TIMEOUT_S, wait_until
from .sandbox import kill_process_group

SHARED_MEMORY = Path("/dev/shm")
RESULT_NAMES = (
    "OK INVALID_ARGUMENT UNAUTHENTICATED PERMISSION_DENIED NOT_FOUND CONFLICT RATE_LIMITED "
    "NO_CAPACITY UNAVAILABLE UNKNOWN_OUTCOME DATA_LOSS INTERNAL"
).split()
# The library writes a checkpoint 0.4 s after a change, and reports no write to the app.
SPOOL_IDLE_S = 3


class App:
    """One run of programs/app.c, which describes the requests."""

    def __init__(self, process):
        self.process = process

    def send_request(self, line):
        """Returns the reply, or raises TimeoutError if the call blocks."""
        self.process.stdin.write(f"{line}\n".encode())
        if not select.select([self.process.stdout], [], [], DEFAULT_TIMEOUT_S)[0]:
            raise TimeoutError(f"the app did not answer '{line}' within {DEFAULT_TIMEOUT_S} s")
        if not (text := self.process.stdout.readline()):
            raise RuntimeError(f"the app exited with status {self.process.wait()} in '{line}'")
        reply = json.loads(text)
        if "result" in reply:
            reply["result"] = RESULT_NAMES[reply["result"]]
        return reply

    def join_room(self):
        if (result := self.send_request("create")["result"]) != "OK":
            raise RuntimeError(f"cuckoo_create_spooled_client returned {result}")
        wait_until(lambda: self.get_status()["is_connected"], "the app to connect")
        return self

    def get_status(self):
        return self.send_request("status")

    def count_captured_frames(self):
        status = self.get_status()
        return status["saved_frame_count"] + status["unsaved_frame_count"]

    def wait_for_frames(self, kind, frame_count):
        """Waits until frame_count more frames are "saved" or "unsaved"."""
        key = f"{kind}_frame_count"
        total = self.get_status()[key] + frame_count
        wait_until(lambda: self.get_status()[key] >= total, f"{total} {kind} frames")

    def leave_room(self):
        """Returns the status after CUCKOO_EVENT_ENDED, whose result it includes."""
        self.send_request("leave")
        return wait_until(lambda: "result" in (status := self.get_status()) and status,
                          "the end of the session")

    def upload_spool(self, timeout_ms=1000 * DEFAULT_TIMEOUT_S // 2):
        return self.send_request(f"upload {timeout_ms}")

    def kill(self):
        kill_process_group(self.process)


class Device:
    """A phone with 16 MiB each of disk and shared memory. Its apps load programs/disk_faults.c."""

    def __init__(self, cluster, name="ann"):
        self.sandbox, self.name, self.urls = cluster.sandbox, name, cluster.api.urls
        self.disk = self.sandbox.mount_tmpfs(self.sandbox.directory / name, "size=16m")
        self.spool_directory = self.disk / "spool"
        self._fault_directory = self.sandbox.directory / f"{name}-faults"
        self._fault_directory.mkdir()
        self._cut_id = None
        self.wrapper = []  # A command prefix for its apps.
        self.reboot()

    def start_app(self, ticket=""):
        program = self.sandbox.compile_program("app.c", "-lm")
        library = self.sandbox.compile_program("disk_faults.c", "-shared", "-fPIC",
                                               links_libcuckoo=False)
        return App(self.sandbox.start_process(
            self.name, [*self.wrapper, program, self.spool_directory, ticket, *self.urls],
            {"LD_PRELOAD": str(library), "FAULTY_DISK": str(self.disk),
             "FAULT_DIRECTORY": str(self._fault_directory)},
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0))

    def join_room(self, room):
        return self.start_app(room.create_ticket(self.name)).join_room()

    def start_singing(self, room):
        """Returns an app whose frames are being saved in a new take."""
        app = self.join_room(room)
        room.start_take()
        app.wait_for_frames("saved", FRAME_RATE // 2)
        return app

    def sing_offline(self, app, duration_s=3):
        """Returns the number of captured frames, once the sound card has stopped."""
        self.go_offline()
        app.wait_for_frames("unsaved", duration_s * FRAME_RATE)
        app.send_request("stop_audio")
        self.wait_for_idle_spool(app)
        return app.count_captured_frames()

    def fill_spool(self, room, is_killed=False):
        """Ends an app offline in a take, and stops that. Returns the number of captured frames."""
        app = self.start_singing(room)
        frame_count = self.sing_offline(app)
        if not is_killed:
            app.send_request("destroy")
        app.kill()
        self.go_online()
        room.send_command("stop")
        return frame_count

    def upload_spool(self):
        """Calls cuckoo_upload_spool once, in a new run of the app."""
        app = self.start_app()
        outcome = app.upload_spool()
        app.kill()
        return outcome

    def go_offline(self):
        self._cut_id = self.sandbox.firewall.cut_client(self.name)

    def go_online(self):
        self.sandbox.firewall.restore_links(self._cut_id)

    def reboot(self):
        """An orderly reboot keeps the disk, and empties shared memory."""
        self.sandbox.mount_tmpfs(SHARED_MEMORY, "size=16m")

    def set_disk_fault(self, name, is_active=True):
        """name is that of a file that programs/disk_faults.c describes."""
        path = self._fault_directory / name
        path.touch() if is_active else path.unlink()

    def list_spool_files(self):
        return [path for path in self.spool_directory.rglob("*") if path.is_file()]

    def wait_for_idle_spool(self, app):
        """Waits until the app has answered for SPOOL_IDLE_S without a change of its files."""
        start_times = {}

        def is_idle():
            with contextlib.suppress(FileNotFoundError):
                sizes = frozenset((path, path.stat().st_size) for path in self.list_spool_files())
                state = app.count_captured_frames(), sizes
                now = time.monotonic()
                return now - start_times.setdefault(state, now) >= SPOOL_IDLE_S

        wait_until(is_idle, "the spool's last write")


@contextlib.contextmanager
def fill_filesystem(mount_path, exhausts_inodes=False):
    """Leaves a tmpfs no free block. With exhausts_inodes, it cannot create a file either."""
    with open(mount_path / "filler", "wb", buffering=0) as file, suppress_no_space():
        while True:
            file.write(bytes(1 << 16))
    if exhausts_inodes:
        subprocess.run(["mount", "-o", "remount,nr_inodes=200", mount_path], check=True)
        with suppress_no_space():
            for index in itertools.count():
                (mount_path / f"filler-{index}").touch()
    yield
    for path in list(mount_path.glob("filler*")):
        os.unlink(path)


@contextlib.contextmanager
def suppress_no_space():
    try:
        yield
    except OSError as error:
        if error.errno != errno.ENOSPC:
            raise
