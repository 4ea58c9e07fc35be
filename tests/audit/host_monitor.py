"""Samples the nodes' memory and descriptors, and measures the host's own stalls."""

import json
import multiprocessing
import os
import re
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

PROBE_PERIOD_S = 0.002
PROBE_PRIORITY = 10
MIN_CPU_STALL_S = 0.002
MIN_DISK_STALL_S = 0.1
SAMPLE_PERIOD_S = 2
# The harness logs "starting N rooms" this long before time 0 of its history.
LOAD_START_DELAY_S = 0.2


def append_record(path: Path, **record: Any) -> None:
    with path.open("a") as file:
        file.write(json.dumps(record) + "\n")


def probe_core(path: Path, core: int) -> None:
    """Records each interval in which an otherwise idle process on `core` could not run."""
    os.sched_setaffinity(0, {core})
    # Above the mix threads and the load generator, whose own work must not count as a stall.
    with suppress(PermissionError):
        os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(PROBE_PRIORITY))
    while True:
        start_s = time.monotonic()
        time.sleep(PROBE_PERIOD_S)
        if (end_s := time.monotonic()) - start_s > PROBE_PERIOD_S + MIN_CPU_STALL_S:
            append_record(path, type="cpu_stall", start_s=start_s, end_s=end_s, core=core)


def probe_disk(path: Path) -> None:
    with path.with_suffix(".probe").open("wb", buffering=0) as file:
        while True:
            start_s = time.monotonic()
            file.write(b"\0")
            os.fdatasync(file.fileno())
            if (end_s := time.monotonic()) - start_s > MIN_DISK_STALL_S:
                append_record(path, type="disk_stall", start_s=start_s, end_s=end_s)
            time.sleep(MIN_DISK_STALL_S)


def read_live_heap(process: Path) -> dict[str, int]:
    """Reads Go's GC trace. etcd fills a fixed memory budget, so its resident size hides a leak."""
    sizes = re.findall(rb"->(\d+) MB,", (process / "fd/2").read_bytes())
    return {"live_heap_mb": int(sizes[-1])} if sizes else {}


def sample_node(path: Path, pid: str) -> None:
    process = Path("/proc", pid)
    node = re.search(r"(mixer|store|coordinator|etcd)-\d+", (process / "cmdline").read_text())
    memory = re.search(r"RssAnon:\s+(\d+)", (process / "status").read_text())
    if node and memory:
        append_record(path, type="usage", time_s=time.monotonic(), node=node[0], pid=int(pid),
                      memory_kb=int(memory[1]), descriptor_count=len(os.listdir(process / "fd")),
                      **(read_live_heap(process) if node[1] == "etcd" else {}))


def sample_children(path: Path, parent_pid: int) -> None:
    while True:
        # A process or thread can exit between the listing and the read.
        with suppress(FileNotFoundError, ProcessLookupError):
            for children in Path(f"/proc/{parent_pid}/task").glob("*/children"):
                for pid in children.read_text().split():
                    sample_node(path, pid)
        time.sleep(SAMPLE_PERIOD_S)


@contextmanager
def run_in_background(tasks: list[tuple[Callable[..., None], tuple[Any, ...]]]) -> Iterator[None]:
    processes = [multiprocessing.Process(target=task, args=arguments) for task, arguments in tasks]
    for process in processes:
        process.start()
    try:
        yield
    finally:
        for process in processes:
            process.terminate()
            process.join()


def run_monitored_harness(command: list[str], output_directory: Path) -> None:
    """Writes harness.log and host.jsonl, whose times are on the monotonic clock."""
    path = output_directory / "host.jsonl"
    path.write_text("")
    with (subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT,
                           text=True, env=os.environ | {"GODEBUG": "gctrace=1"}) as harness,
          run_in_background([(sample_children, (path, harness.pid)), (probe_disk, (path,)),
                             *((probe_core, (path, core)) for core in os.sched_getaffinity(0))]),
          (output_directory / "harness.log").open("w", buffering=1) as log):
        for line in harness.stdout or ():
            if re.match(r"starting \d+ rooms", line):
                append_record(path, type="origin", time_s=time.monotonic() + LOAD_START_DELAY_S)
            log.write(line)
