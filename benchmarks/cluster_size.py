#!/usr/bin/env python3
"""Runs workloads/cluster-size.toml on real processes, with one room per five mixers, and prints
the minimum, median and maximum CPU, memory and sockets per process of each role.

Run it from the repository root after scripts/build.
"""

import argparse
import os
import re
import statistics
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from pathlib import Path

RAMP_SECONDS = 5
SAMPLE_SECONDS = 6


def list_children(pid: int) -> list[Path]:
    files = Path(f"/proc/{pid}/task").glob("*/children")
    return [Path("/proc", child) for file in files for child in file.read_text().split()]


def read_cpu_seconds(process: Path) -> float:
    """Includes the threads that have ended. The clock id is that of clock_getcpuclockid(3)."""
    return time.clock_gettime(~int(process.name) << 3 | 2)


def print_usage(processes: list[Path]) -> None:
    starts = {process: (time.monotonic(), read_cpu_seconds(process)) for process in processes}
    time.sleep(SAMPLE_SECONDS)
    samples = defaultdict(list)
    for process, (start_time, start_cpu_seconds) in starts.items():
        program, argument, *_ = (process / "cmdline").read_text().split("\0")
        role = "etcd" if program.endswith("etcd") else argument
        cores = (read_cpu_seconds(process) - start_cpu_seconds) / (time.monotonic() - start_time)
        private_kib = re.findall(r"RssAnon:\s*(\d+)", (process / "status").read_text())[0]
        files = [os.path.realpath(file) for file in (process / "fd").iterdir()]
        samples[role, "CPU percent"].append(100 * cores)
        samples[role, "private MiB"].append(int(private_kib) / 1024)
        samples[role, "sockets"].append(sum("socket:" in file for file in files))
    for (role, name), values in sorted(samples.items()):
        print(f"{role} {name}: {min(values):.1f} {statistics.median(values):.1f} {max(values):.1f}")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("mixer_count", type=int)
    mixer_count = parser.parse_args().mixer_count
    with tempfile.TemporaryDirectory() as directory:
        command = ["build/release/bin/cuckoo-harness", "run", "workloads/cluster-size.toml"]
        command += ["--output-dir", directory, f"--set=cluster.mixers={mixer_count}"]
        command += [f"--set=rooms[0].count={mixer_count // 5}"]
        with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as harness:
            for line in harness.stderr or ():
                sys.stderr.write(line)
                if re.search(r"starting \d+ rooms", line):
                    time.sleep(RAMP_SECONDS)
                    print_usage(list_children(harness.pid))
    return harness.returncode


if __name__ == "__main__":
    sys.exit(main())
