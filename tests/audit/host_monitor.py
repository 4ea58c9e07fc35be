"""Samples the nodes' memory and descriptors."""

import json
import multiprocessing
import os
import re
import subprocess
import time
from contextlib import suppress
from pathlib import Path
from typing import Any

SAMPLE_PERIOD_S = 2


def append_record(path: Path, **record: Any) -> None:
    with path.open("a") as file:
        file.write(json.dumps(record) + "\n")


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


def run_monitored_harness(command: list[str], output_directory: Path) -> None:
    """Writes harness.log and host.jsonl, whose times are on the monotonic clock."""
    path = output_directory / "host.jsonl"
    path.write_text("")
    with ((output_directory / "harness.log").open("w") as log,
          subprocess.Popen(command, stdout=log, stderr=log,
                           env=os.environ | {"GODEBUG": "gctrace=1"}) as harness):
        sampler = multiprocessing.Process(target=sample_children, args=(path, harness.pid),
                                          daemon=True)
        sampler.start()
    sampler.terminate()
    sampler.join()
