#!/usr/bin/env python3
"""Prints where the time of a run on several hosts went, as Markdown tables.

DIRECTORY has samples-N.xz from record_host.py, and the harness's shard-N/, for each host N.
"""

import argparse
import json
import lzma
import math
import pathlib
import re
from collections import defaultdict
from collections.abc import Iterable, Sequence
from typing import Any

PHASES = ("admitted", "playing", "stopped", "sealed", "read_back")
CPU_COLUMNS = {"Computing": ("user", "nice"), "Kernel": ("system", "irq", "softirq"),
               "Waiting for disk": ("iowait",), "Stolen": ("steal",), "Idle": ("idle",)}
# Threads and calls below these rates are left out.
MIN_CORE_COUNT = 0.05
MIN_CALL_RATE = 1

Period = tuple[float, float]


class Host:
    def __init__(self, directory: pathlib.Path, index: int) -> None:
        self.index = index
        self.phases = json.loads((directory / f"shard-{index}/phases.json").read_text())
        self.report = json.loads((directory / f"shard-{index}/report.json").read_text())
        with lzma.open(directory / f"samples-{index}.xz", "rt") as file:
            self.samples = [json.loads(line) for line in file]
        self.has_etcd = any(key.startswith("etcd") for sample in self.samples
                            for key in sample["increases"])

    def select_samples(self, period: Period) -> list[tuple[float, dict[str, Any]]]:
        """Returns those whose middle is in `period`, each with its length in seconds."""
        pairs = zip(self.samples, self.samples[1:])
        return [(last["unix_s"] - first["unix_s"], last) for first, last in pairs
                if period[0] <= (first["unix_s"] + last["unix_s"]) / 2
                - self.phases["start_unix_s"] < period[1]]


def sum_rates(hosts: Iterable[Host], period: Period) -> dict[str, float]:
    """Returns each counter's increase per second, summed over the nodes of each role."""
    rates: dict[str, float] = defaultdict(float)
    for host in hosts:
        samples = host.select_samples(period)
        length_s = sum(length_s for length_s, _ in samples)
        for _, sample in samples:
            for key, increase in sample["increases"].items():
                rates[key] += increase / length_s
    totals: dict[str, float] = defaultdict(float)
    for key, rate in rates.items():
        totals[re.sub(r"^(\w+)-\d+|store-\d+@", r"\1", key)] += rate
    return totals


def get_percentile(values: Sequence[float], fraction: float) -> float:
    return sorted(values)[math.ceil(fraction * len(values)) - 1]


def print_table(header: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    print()
    for row in (header, ["---"] * len(header), *rows):
        print("| " + " | ".join(map(str, row)) + " |")


def describe_cpu_time(hosts: Sequence[Host], period: Period) -> list[str]:
    rates = sum_rates(hosts, period)
    sums = [sum(rates[f"host cpu_{state}_s"] for state in states)
            for states in CPU_COLUMNS.values()]
    probes = [sample["probe"] for host in hosts for _, sample in host.select_samples(period)
              if "probe" in sample]
    slow_count = sum(probe["sent"] - probe["answered"] + probe["slow"] for probe in probes)
    disk_shares = [rate for key, rate in rates.items() if key.startswith("host disk_busy_s")]
    return [*(f"{part / (sum(sums) or 1):.0%}" for part in sums),
            f"{max(disk_shares, default=0) / len(hosts):.0%}",
            f"{max(slow_count, 0) / (sum(probe['sent'] for probe in probes) or 1):.1%}",
            f"{1000 * max((probe['max_stall_s'] for probe in probes), default=0):.0f}"]


MACHINE_HEADER = (*CPU_COLUMNS, "Disk busy", "Echoes over 20 ms", "Longest stall, ms")


def print_phases(hosts: Sequence[Host]) -> None:
    rows = []

    def add_row(name: str, ends: dict[Host, float], start_s: float, length_s: float = 0) -> None:
        last = max(ends, key=ends.__getitem__)
        period = (start_s, start_s + length_s if length_s else ends[last] + 2)
        rows.append([name, len(ends), *(f"{get_percentile(list(ends.values()), fraction):.2f}"
                                        for fraction in (0.5, 0.9, 1)),
                     last.index, *describe_cpu_time([last], period)])

    duration_s = hosts[0].report["duration_s"]
    for phase in PHASES:
        if ends := {host: host.phases[phase] for host in hosts if phase in host.phases
                    and host.report["frames_captured"] > 0}:
            is_final = phase not in ("admitted", "playing")
            add_row(phase, ends, min(duration_s, *ends.values()) - 2 if is_final else 0)
    for index, fault in enumerate(hosts[0].report["faults"]):
        if gaps := {host: host.report["faults"][index]["gap_ms"]["max"] / 1000 for host in hosts
                    if host.report["faults"][index]["rooms_hit"] > 0}:
            add_row(f"gap at {fault['action']} {fault['target']}", gaps, fault["at_s"] - 1, 4)
    print_table(("Phase", "Machines", "Half, s", "90%", "Last", "The last machine",
                 *MACHINE_HEADER), rows)


def find_periods(hosts: Sequence[Host]) -> dict[str, Period]:
    """Each ends when 90% of the machines have finished it."""
    def find_end(phase: str) -> float:
        return get_percentile([host.phases[phase] for host in hosts if phase in host.phases], 0.9)

    duration_s = hosts[0].report["duration_s"]
    return {"arrive": (0, find_end("playing")), "sing": (find_end("playing"), duration_s),
            "stop and seal": (duration_s, max(find_end("sealed"), duration_s + 2)),
            "read back": (find_end("read_started"), find_end("read_back"))}


def print_threads(rates: dict[str, dict[str, float]]) -> None:
    keys = sorted({key for period in rates.values() for key, rate in period.items()
                   if " running_s{" in key and rate >= MIN_CORE_COUNT})
    print_table(("Threads: cores running; waiting for a core", *rates), (
        [key.replace("running_s{", "").rstrip("}"),
         *(f"{period[key]:.2f}; {period[key.replace('running_s', 'runnable_s')]:.2f}"
           for period in rates.values())] for key in keys))


def describe_latencies(rates: dict[str, float]) -> dict[str, str]:
    """Percentiles are the upper bounds of their buckets."""
    histograms: dict[str, dict[float, float]] = defaultdict(dict)
    for key, rate in rates.items():
        if match := re.search(r',?le="([^"]+)",?', key):
            labels = re.findall(r'(?:method|route)="([^"]+)"', key)
            name = re.sub(r"(cuckoo_|etcd_)|_seconds_bucket.*", "", key)
            histograms[" ".join([name, *labels]).replace("cuckoo.pb.", "")][float(match[1])] = rate
    descriptions = {}
    for name, buckets in histograms.items():
        if (total := buckets.get(math.inf, 0)) >= MIN_CALL_RATE:
            bounds = (min(bound for bound, rate in buckets.items() if rate >= fraction * total)
                      for fraction in (0.5, 0.99))
            descriptions[name] = "; ".join([f"{total:.0f}", *(f"{1000 * s:g}" for s in bounds)])
    return descriptions


def print_hops(rates: dict[str, dict[str, float]]) -> None:
    columns = [describe_latencies(period) for period in rates.values()]
    print_table(("Calls: a second; p50; p99, at most, in ms", *rates), (
        [name, *(column.get(name, "") for column in columns)]
        for name in sorted({name for column in columns for name in column})))


def print_series(hosts: Sequence[Host], pattern: str, step_s: int) -> None:
    starts = range(0, math.ceil(max(host.phases["read_back"] for host in hosts)), step_s)
    columns = [sum_rates(hosts, (start_s, start_s + step_s)) for start_s in starts]
    keys = sorted({key for column in columns for key in column if re.search(pattern, key)})
    print_table(("A second, from", *map(str, starts)),
                ([key, *(f"{column[key]:.4g}" for column in columns)] for key in keys))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=pathlib.Path)
    parser.add_argument("--series", metavar="REGEX", help="print these counters by time instead")
    parser.add_argument("--step-s", type=int, default=10, help="of --series")
    options = parser.parse_args()
    hosts = [Host(options.directory, int(path.parent.name.removeprefix("shard-")))
             for path in sorted(options.directory.glob("shard-*/phases.json"))]
    if not hosts:
        parser.error(f"{options.directory} has no shard-N/phases.json")
    if options.series:
        print_series(hosts, options.series, options.step_s)
        return
    print_phases(hosts)
    periods = find_periods(hosts)
    groups = {"etcd's": [host for host in hosts if host.has_etcd],
              "the others": [host for host in hosts if not host.has_etcd]}
    print_table(("Period", "Seconds", "Machines", *MACHINE_HEADER), (
        [name, f"{period[0]:.0f} to {period[1]:.0f}", label, *describe_cpu_time(group, period)]
        for name, period in periods.items() for label, group in groups.items() if group))
    rates = {name: sum_rates(hosts, period) for name, period in periods.items()}
    print_threads(rates)
    print_hops(rates)


if __name__ == "__main__":
    main()
