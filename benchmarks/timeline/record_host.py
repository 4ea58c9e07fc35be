#!/usr/bin/env python3
"""Runs `cuckoo-harness run`, and samples where this machine and the run's nodes spend their time.

SAMPLE_FILE gets xz-compressed JSON lines, each with `unix_s`, `increases` (of counters since the
previous line), `gauges` and, with --probe, `probe`. Keys are "SOURCE NAME", where SOURCE is host,
harness or a node's id. summarize.py reads them.
"""

import argparse
import contextlib
import http.client
import json
import lzma
import os
import pathlib
import re
import signal
import ssl
import subprocess
import sys
import time
import tomllib
import urllib.request
from collections import defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

from echo_probe import EchoProbe

SAMPLE_INTERVAL_S = 2
CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
ETCD_METRICS = re.compile(
    r"grpc_server_(handling_seconds|msg_sent)|etcd_disk_(wal_fsync|backend_commit)_duration|"
    r"etcd_server_(proposals|leader_changes|is_leader|slow)|etcd_mvcc_(db_total|put|range|txn)|"
    r"etcd_network_client_grpc|process_resident")
COUNTER_SUFFIXES = ("_total", "_bucket", "_sum", "_count")

Values = Iterator[tuple[str, float]]


def read_lines(path: str) -> list[str]:
    """Returns nothing for a process or thread that has exited."""
    try:
        return pathlib.Path(path).read_text().splitlines()
    except (FileNotFoundError, ProcessLookupError):
        return []


def read_host_counters() -> Values:
    for state, ticks in zip(CPU_STATES, read_lines("/proc/stat")[0].split()[1:]):
        yield f"cpu_{state}_s", int(ticks) / os.sysconf("SC_CLK_TCK")
    for fields in (line.replace(":", " ").split() for line in read_lines("/proc/net/dev")[2:]):
        yield f"sent_bytes{{{fields[0]}}}", int(fields[9])
        yield f"sent_packets{{{fields[0]}}}", int(fields[10])
    for fields in (line.split() for line in read_lines("/proc/diskstats")):
        yield f"disk_written_bytes{{{fields[2]}}}", 512 * int(fields[9])
        yield f"disk_busy_s{{{fields[2]}}}", int(fields[12]) / 1000


def list_threads(process_id: int) -> list[str]:
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        return [entry.path for entry in os.scandir(f"/proc/{process_id}/task")]
    return []


class Node:
    """A child process of the harness."""

    def __init__(self, arguments: list[str]) -> None:
        options = dict(argument.split("=", 1) for argument in arguments if "=" in argument)
        self.tls_context = None
        if "--config" in arguments:
            config = tomllib.loads(pathlib.Path(arguments[-1]).read_text())
            self.id = str(config["id"])
            self.origin = "http://" + config["metrics_listen"]
        else:
            self.id = options["--name"]
            self.origin = options["--listen-client-urls"]
            self.tls_context = ssl.create_default_context(cafile=options["--trusted-ca-file"])
            self.tls_context.load_cert_chain(options["--cert-file"], options["--key-file"])

    def fetch_metrics(self) -> dict[str, float]:
        try:
            with urllib.request.urlopen(self.origin + "/metrics", timeout=1,
                                        context=self.tls_context) as response:
                lines = response.read().decode().splitlines()
        except (OSError, http.client.HTTPException):
            return {"failed_scrapes": 1}
        pairs = (line.rsplit(" ", 1) for line in lines if not line.startswith("#")
                 and (self.tls_context is None or ETCD_METRICS.match(line)))
        return {name: float(value) for name, value in pairs}


class Sampler:
    def __init__(self, harness_id: int) -> None:
        self.harness_id = harness_id
        self.nodes: dict[int, Node] = {}
        self.totals: dict[tuple[str, str], float] = defaultdict(float)
        self.increases: dict[str, float] = {}
        self.executor = ThreadPoolExecutor()

    def add_counter(self, instance: str, key: str, total: float) -> None:
        """A new `instance` of a counter, such as a restarted node's, starts at 0."""
        if total != self.totals[instance, key]:
            self.increases[key] += round(total - self.totals[instance, key], 4)
            self.totals[instance, key] = total

    def add_threads(self, source: str, process_id: int) -> None:
        for thread in list_threads(process_id):
            for name, line in zip(read_lines(thread + "/comm"), read_lines(thread + "/schedstat")):
                is_main = thread.endswith(f"/{process_id}") and not source.startswith("etcd")
                label = "main" if is_main else re.sub(r"[-:\d]+$", "", name)
                for counter, nanoseconds in zip(("running_s", "runnable_s"), line.split()):
                    self.add_counter(thread, f"{source} {counter}{{{label}}}",
                                     int(nanoseconds) / 1e9)

    def find_nodes(self) -> dict[int, Node]:
        children = [int(child) for thread in list_threads(self.harness_id)
                    for line in read_lines(thread + "/children") for child in line.split()]
        for child in set(children) - set(self.nodes):
            arguments = "".join(read_lines(f"/proc/{child}/cmdline")).split("\0")[:-1]
            if any(argument.endswith("/node.toml") or argument.startswith("--listen-client-urls=")
                   for argument in arguments):
                self.nodes[child] = Node(arguments)
        return {child: self.nodes[child] for child in children if child in self.nodes}

    def take_sample(self) -> dict[str, object]:
        unix_s = time.time()
        self.increases = defaultdict(float)
        gauges = {"host cpu_count": float(os.cpu_count() or 1)}
        for name, total in read_host_counters():
            self.add_counter("host", "host " + name, total)
        self.add_threads("harness", self.harness_id)
        nodes = self.find_nodes()
        for process_id, node in nodes.items():
            self.add_threads(node.id, process_id)
        scrapes = self.executor.map(Node.fetch_metrics, nodes.values())
        for (process_id, node), metrics in zip(nodes.items(), scrapes):
            for name, value in metrics.items():
                if name.split("{")[0].endswith(COUNTER_SUFFIXES):
                    self.add_counter(str(process_id), f"{node.id} {name}", value)
                elif value != 0:
                    gauges[f"{node.id} {name}"] = value
        return {"unix_s": unix_s, "increases": self.increases, "gauges": gauges}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("sample_file", type=pathlib.Path)
    parser.add_argument("--probe", nargs=2, metavar=("OWN_IP", "PEER_IP"),
                        help="exchange echoes with the recorder on another host")
    parser.add_argument("command", nargs="+", help="the harness's command line, after --")
    options = parser.parse_args()
    probe = EchoProbe(*options.probe) if options.probe else None
    with subprocess.Popen(options.command) as harness, lzma.open(options.sample_file, "wt") as file:
        signal.signal(signal.SIGTERM, lambda *_: harness.terminate())
        sampler = Sampler(harness.pid)
        while harness.poll() is None:
            sample = sampler.take_sample()
            if probe:
                sample["probe"] = probe.take_results()
            print(json.dumps(sample), file=file)
            with contextlib.suppress(subprocess.TimeoutExpired):
                harness.wait(SAMPLE_INTERVAL_S - time.time() % SAMPLE_INTERVAL_S)
    return harness.returncode


if __name__ == "__main__":
    sys.exit(main())
