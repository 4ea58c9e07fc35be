"""Runs `cuckoo-harness run` on real processes in a network namespace of its own. Needs root."""

import contextlib
import json
import multiprocessing
import os
import shutil
import signal
import subprocess
import tempfile
import time
from pathlib import Path

import psutil

from support.polling import wait_until


def spin_periodically(core, stalls_s, end_time):
    os.sched_setaffinity(0, {core})
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(50))
    while time.monotonic() < end_time:
        for stall_s, pause_s in stalls_s:
            stall_end = time.monotonic() + stall_s
            while time.monotonic() < stall_end:
                pass
            time.sleep(pause_s)


def stall_core(core, stalls_s, duration_s):
    """Takes core from all other threads, as a hypervisor does. stalls_s: (stall, pause) pairs."""
    arguments = core, stalls_s, time.monotonic() + duration_s
    process = multiprocessing.Process(target=spin_periodically, args=arguments, daemon=True)
    process.start()
    process.join()


class HarnessRun:
    """Returns from its constructor when the load starts."""

    def __init__(self, prefix, workload):
        self.binary = Path(prefix) / "bin/cuckoo-harness"
        self.directory = Path(tempfile.mkdtemp(prefix="cuckoo-load-"))
        self.output_directory, self.log_path = self.directory / "out", self.directory / "run.log"
        (self.directory / "workload.toml").write_text(workload)
        command = ["unshare", "-n", "sh", "-c", 'ip link set lo up && exec "$@"', "sh", self.binary]
        command += ["run", self.directory / "workload.toml", "--output-dir", self.output_directory]
        command += ["--jobs", str(len(os.sched_getaffinity(0)))]
        with open(self.log_path, "wb") as log:
            self.process = subprocess.Popen(command, stdout=log, stderr=log, start_new_session=True)

    def __enter__(self):
        try:
            wait_until(self._has_load_started, "the start of the load")
        except BaseException:
            self.__exit__()
            raise
        return self

    def _has_load_started(self):
        if self.process.poll() is not None:
            raise RuntimeError(f"cuckoo-harness exited: {self.log_path.read_text()}")
        return "starting" in self.log_path.read_text()

    def list_mixers(self):
        children = psutil.Process(self.process.pid).children(recursive=True)
        return [child for child in children if child.cmdline()[1:2] == ["mixer"]]

    def get_mix_thread_core(self, thread_index):
        """Returns the core to which that thread of the first mixer is pinned."""
        for task in Path(f"/proc/{self.list_mixers()[0].pid}/task").iterdir():
            if (task / "comm").read_text().strip() == f"mix-{thread_index}":
                (core,) = os.sched_getaffinity(int(task.name))
                return core
        raise RuntimeError(f"the mixer has no thread mix-{thread_index}")

    def wait_for_report(self, timeout_s=240):
        self.process.wait(timeout_s)
        return json.loads((self.output_directory / "report.json").read_text())

    def __exit__(self, *_):
        if self.process.poll() is None:
            for process in psutil.Process(self.process.pid).children(recursive=True):
                with contextlib.suppress(psutil.Error):
                    process.kill()
            self.process.send_signal(signal.SIGKILL)
            self.process.wait()
        if os.environ.get("KEEP_FILES"):
            print(f"files are kept in {self.directory}")
        else:
            shutil.rmtree(self.directory, ignore_errors=True)
