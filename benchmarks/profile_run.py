#!/usr/bin/env python3
"""Runs a workload under perf, and prints where the servers' CPU time went and why mixes were late.

Usage: benchmarks/profile_run.py HARNESS WORKLOAD OUTPUT_DIRECTORY [HARNESS_OPTION...]

It needs root. The samples cost a mixer's core about 2% of its time.
"""

import collections
import contextlib
import dataclasses
import json
import os
import pathlib
import re
import signal
import subprocess
import sys
import time
from collections.abc import Iterable, Iterator
from typing import Any

PROFILE_RATE_HZ = 199
TRACE_PERIOD_S = 0.0005
# A longer interval between two timer samples means that the CPU ran nothing.
MAX_SAMPLE_INTERVAL_S = 3 * TRACE_PERIOD_S
# A mix is due 3 ms before its deadline, and is late 5 ms after it.
MIN_LATE_CYCLE_S = 0.008
# Of a mix thread without rooms.
IDLE_SLEEP_S = 0.05

# The first stage of a thread whose pattern matches a sample's call chain or library gets it.
STAGE_PATTERNS = {
    "mix": {
        "receive": "recvmmsg",
        "loopback": "net_rx_action.*sendmmsg",
        "send": "sendmmsg",
        "sleep": "kernel",
        "decrypt": "aes_gcm_dec|memeql",
        "encrypt": "aes_gcm_enc",
        "heartbeats": "PeerTable|beacon|heartbeat|nettle",
        "decode": "celt.*(Parser|Decoder|Opener|read_|undo_|parse_|conceal|pitch|correlate)",
        "encode": "celt.*(Encoder|[sS]earch|analyze|encode|measure_band|sum_weighted|sum_part)",
        "mix": "celt|engine",
        "copies": "memmove|memset",
        "prefetch": "prefetch",
        "protocol": "",
    },
    "writer": {"kernel": "kernel", "tls": "aes_gcm", "chunks": ""},
    "control": {"kernel": "kernel", "user": ""},
    "store": {
        "sync": "fdatasync|fsync",
        "write": "file_write_iter|buffered_write",
        "read": "pread|openat",
        "network": "tcp_",
        "wakeups": "kernel",
        "tls": "aes_gcm",
        "index": "rocksdb",
        "hash": "libcrypto|xxhash|crc32",
        "copies": "memmove|memset",
        "malloc": "malloc|free|operator new|operator delete",
        "other": "",
    },
    "coordinator": {"all": ""},
    "etcd": {"all": ""},
}


def find_server_roles(output_directory: pathlib.Path) -> dict[int, str]:
    """Returns the role of each process of the run, by its id."""
    roles = {}
    for path in pathlib.Path("/proc").glob("[0-9]*/cmdline"):
        with contextlib.suppress(OSError):
            arguments = path.read_text().split("\0")
            if any(f"{output_directory}/nodes-" in argument for argument in arguments):
                roles[int(path.parent.name)] = "etcd" if "etcd" in arguments[0] else arguments[1]
    return roles


def find_mix_thread_cores(roles: dict[int, str]) -> dict[int, int]:
    """Returns the core of each mix thread that is pinned to one, by the thread's id."""
    cores = {}
    for process_id in (process_id for process_id, role in roles.items() if role == "mixer"):
        for path in pathlib.Path(f"/proc/{process_id}/task").glob("*/comm"):
            affinity = os.sched_getaffinity(int(path.parent.name))
            if path.read_text().startswith("mix-") and len(affinity) == 1:
                cores[int(path.parent.name)] = affinity.pop()
    return cores


def start_recording(path: pathlib.Path, cores: Iterable[int],
                    *options: str) -> subprocess.Popen[bytes]:
    return subprocess.Popen(
        ["perf", "record", "--quiet", "--no-buildid", "--event=cpu-clock", f"--output={path}",
         "--clockid=monotonic", "--cpu=" + ",".join(map(str, cores)), *options])


def read_recording(path: pathlib.Path, fields: str, *options: str) -> Iterator[str]:
    command = ["perf", "script", f"--input={path}", f"--fields={fields}", *options]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True,
                          errors="replace") as process:
        yield from process.stdout or ()
    path.unlink()


def classify_sample(role: str, thread_name: str, call_chain: str) -> tuple[str, str]:
    if role == "mixer":
        role = {"mix": "mix", "save": "writer"}.get(thread_name.split("-")[0], "control")
    patterns = STAGE_PATTERNS.get(role, {"all": ""})
    return role, next(stage for stage in patterns if re.search(patterns[stage], call_chain))


def print_stage_costs(path: pathlib.Path, roles: dict[int, str], frame_count: int) -> None:
    samples: collections.Counter[tuple[str, str, str]] = collections.Counter()
    header = ""
    call_chain: list[str] = []
    for line in read_recording(path, "comm,pid,ip,sym,dso"):
        if line.startswith("\t"):
            # The programs have no frame pointers, so only the kernel's callers are right.
            if not call_chain or "[kernel" in line:
                call_chain.append(line.split(maxsplit=1)[1].strip())
        elif line.strip():
            header = line
        elif call_chain:
            thread_name, process_id = header.rsplit(maxsplit=1)
            if role := roles.get(int(process_id)):
                samples[role, thread_name.strip(), " ".join(call_chain)] += 1
            call_chain = []
    costs: dict[str, dict[str, float]] = collections.defaultdict(
        lambda: collections.defaultdict(float))
    for sample, count in samples.items():
        role, stage = classify_sample(*sample)
        costs[role][stage] += 1e6 * count / PROFILE_RATE_HZ / frame_count
    for role, patterns in STAGE_PATTERNS.items():
        stages = "".join(f" {stage} {costs[role][stage]:.2f}" for stage in patterns)
        total = sum(costs[role].values())
        print(f"{role} {total:.2f} us" + (":" + stages if len(patterns) > 1 else ""))


@dataclasses.dataclass
class Cycle:
    """The time from one sleep of a mix thread to its next."""

    core: int
    start_time: float
    duration: float = 0
    # Seconds by (cause, thread name, symbol).
    shares: dict[tuple[str, str, str], float] = dataclasses.field(
        default_factory=lambda: collections.defaultdict(float))

    def find_cause(self) -> tuple[str, str, str]:
        """Returns the key of the largest share of the cause with the most time."""
        totals: dict[str, float] = collections.defaultdict(float)
        for key, seconds in self.shares.items():
            totals[key[0]] += seconds
        cause = max(totals, key=totals.__getitem__)
        return max((key for key in self.shares if key[0] == cause), key=self.shares.__getitem__)


def find_long_cycles(path: pathlib.Path, thread_cores: dict[int, int]) -> list[Cycle]:
    """The causes are "stall" if the CPU ran nothing, and else "own" or "other" by the thread."""
    pattern = re.compile(r"\s*(.*?)\s+(-?\d+) \[(\d+)\]\s+([\d.]+):\s+(\S+) ?(.*)")
    cycles: dict[int, Cycle] = {}
    sample_times: dict[int, float] = {}
    long_cycles = []
    for line in read_recording(path, "comm,tid,cpu,time,ip,sym", "--show-switch-events",
                               "--show-lost-events"):
        if not (match := pattern.match(line)):
            continue
        name, thread_id, core_text, time_text, event, detail = match.groups()
        core, now = int(core_text), float(time_text)
        is_mix_thread = thread_cores.get(int(thread_id)) == core
        cycle = cycles.get(core)
        if event.startswith("PERF_RECORD_LOST"):
            cycles.pop(core, None)
        elif not event.startswith("PERF_RECORD_SWITCH"):
            interval = now - sample_times.get(core, now)
            sample_times[core] = now
            cause = "own" if is_mix_thread else "other"
            if cycle:
                cause = "stall" if interval > MAX_SAMPLE_INTERVAL_S else cause
                cycle.shares[cause, name, detail] += interval
        elif is_mix_thread and detail.startswith("OUT") and "preempt" not in detail:
            if cycle and MIN_LATE_CYCLE_S < now - cycle.start_time and cycle.shares:
                cycle.duration = now - cycle.start_time
                if abs(cycle.duration - IDLE_SLEEP_S) > TRACE_PERIOD_S:
                    long_cycles.append(cycle)
            cycles[core] = Cycle(core, now)
    return long_cycles


def print_late_mixes(cycles: list[Cycle], start_time: float, report: Any) -> None:
    totals = collections.defaultdict(list)
    for cycle in cycles:
        cause, name, symbol = cycle.find_cause()
        totals[f"{cause} {name}" + ("" if cause == "own" else f" {symbol[-24:]}")].append(
            cycle.duration - MIN_LATE_CYCLE_S)
    print(f"{len(cycles)} cycles over {1e3 * MIN_LATE_CYCLE_S:.0f} ms; count and excess ms:")
    for label, excesses in sorted(totals.items(), key=lambda entry: -sum(entry[1]))[:8]:
        print(f" {label}: {len(excesses)}, {1e3 * sum(excesses):.0f}")
    windows = [(window["untimely"] / window["due"], node, window)
               for node, node_windows in report["timeliness"].items()
               for window in node_windows if window["untimely"] > 0]
    for fraction, node, window in sorted(windows, key=lambda entry: -float(entry[0]))[:5]:
        cores = {probe["core"] for probe in report["cpu_probes"] if probe["node"] == node}
        candidates = [cycle for cycle in cycles if cycle.core in cores
                      and 0 <= cycle.start_time - start_time - window["start_s"] < 10]
        text = (f"{node} {window['start_s']:.0f} s: {100 * fraction:.2f}% late, "
                f"{window['covered_by_stalls']}/{window['untimely']} covered")
        if candidates:
            cycle = max(candidates, key=lambda cycle: cycle.duration)
            cause, name, symbol = cycle.find_cause()
            own_time = sum(seconds for key, seconds in cycle.shares.items() if key[0] == "own")
            text += (f"; {1e3 * cycle.duration:.0f} ms (own {1e3 * own_time:.0f}) at "
                     f"{cycle.start_time - start_time:.1f} s: {cause} {name} {symbol[-24:]}")
        print(text)


def main(harness: str, workload: str, output_path: str, *options: str) -> None:
    output_directory = pathlib.Path(output_path).resolve()
    profile_path, trace_path = output_directory / "profile.perf", output_directory / "trace.perf"
    recorders = []
    with subprocess.Popen([harness, "run", workload, "--output-dir", output_directory, *options],
                          stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as run:
        for line in run.stdout or ():
            print(line, end="", file=sys.stderr)
            if line.startswith("starting "):
                start_time = time.monotonic()
                roles = find_server_roles(output_directory)
                thread_cores = find_mix_thread_cores(roles)
                recorders = [
                    start_recording(profile_path, os.sched_getaffinity(0), "-g",
                                    f"--freq={PROFILE_RATE_HZ}"),
                    start_recording(trace_path, set(thread_cores.values()), "--switch-events",
                                    f"--count={1e9 * TRACE_PERIOD_S:.0f}")]
            elif line.startswith("reading the takes back"):
                for recorder in recorders:
                    recorder.send_signal(signal.SIGINT)
    for recorder in recorders:
        recorder.send_signal(signal.SIGINT)
        recorder.wait()
    if not recorders:
        sys.exit(f"{workload} did not start")
    report = json.loads((output_directory / "report.json").read_text())
    subprocess.run([pathlib.Path(__file__).with_name("summarize-run"), output_directory],
                   check=True)
    print_stage_costs(profile_path, roles, report["frames_captured"])
    print_late_mixes(find_long_cycles(trace_path, thread_cores), start_time, report)


if __name__ == "__main__":
    if len(sys.argv) < 4:
        sys.exit(__doc__)
    main(*sys.argv[1:])
