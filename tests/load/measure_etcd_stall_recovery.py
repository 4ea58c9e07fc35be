"""Finds the best rate of a cluster with many coordinators. A new cluster then runs at 80% of it,
and all of etcd's members are paused, first for 3 s and then for 30 s. etcd has one core.

Right result: from 5 to 10 s after each stall, 90% of the earlier goodput is back, and from its
start until 5 s after it, etcd is sent reads at no more than twice the earlier rate. It counts those
of the stall when it resumes. Goodput is successful API calls a second.
Control: before each stall, under 1% of the calls fail.
"""

import asyncio
import collections
import contextlib
import os
import re
import resource
import time

from measurement import Verdict, run_measurement
from room_load import RoomLoad, get_percentile
from support.api import send_request
from support.cluster import CLIENT_PORT, Cluster, get_url
from support.sandbox import Sandbox

COORDINATOR_COUNT = int(os.environ.get("COORDINATOR_COUNT", 200))
# New rooms a second. If it is set, the search for the best rate is skipped.
ROOM_RATE = float(os.environ.get("ROOM_RATE", 0))
FIRST_ROOM_RATE = 15
RATE_STEP = 1.25
INTERVAL_S = 5
CORES = sorted(os.sched_getaffinity(0))
Interval = collections.namedtuple("Interval", "goodput failed_share p99_s read_rate")


def pin_process(process_id, cores):
    for thread_id in os.listdir(f"/proc/{process_id}/task"):
        with contextlib.suppress(ProcessLookupError):
            os.sched_setaffinity(int(thread_id), cores)


@contextlib.contextmanager
def start_cluster(prefix):
    pin_process(os.getpid(), CORES)
    with contextlib.closing(Sandbox(prefix)) as sandbox:
        sandbox.environment.update(GOGC="2000", GOMEMLIMIT="2GiB")
        cluster = Cluster(sandbox)
        cluster.settings["etcd"]["quota-backend-bytes"] = 8_000_000_000
        cluster.settings["mixer"].update(thread_seat_limit=20000, extra_silence_timeout_s=3600)
        for index in range(3):
            cluster.wrappers[f"etcd-{index}"] = ["env", "GOMAXPROCS=1"]
        cluster.start(3, store_count=12, mixer_count=12, coordinator_count=COORDINATOR_COUNT)
        for node_id, process in cluster.nodes.items():
            pin_process(process.pid, CORES[:1] if node_id.startswith("etcd") else CORES[1:-1])
        pin_process(os.getpid(), CORES[-1:])
        yield cluster


def count_reads(cluster):
    texts = (send_request(f"{get_url(node_id, CLIENT_PORT)}/metrics")[1].decode()
             for node_id in cluster.list_nodes("etcd"))
    pattern = r'^grpc_server_started_total\{grpc_method="Range".* (\S+)$'
    return sum(float(count) for text in texts for count in re.findall(pattern, text, re.M))


async def measure_interval(cluster, load, read_count=None):
    """read_count is etcd's at the start, if it cannot be read now."""
    start_time = time.monotonic()
    load.calls.clear()
    read_count = read_count or await asyncio.to_thread(count_reads, cluster)
    await asyncio.sleep(start_time + INTERVAL_S - time.monotonic())
    read_count = await asyncio.to_thread(count_reads, cluster) - read_count
    elapsed_s = time.monotonic() - start_time
    success_count = sum(200 <= call.status < 300 for call in load.calls)
    return Interval(success_count / elapsed_s, 1 - success_count / max(1, len(load.calls)),
                    get_percentile([call.latency_s for call in load.calls], 0.99),
                    read_count / elapsed_s)


def format_interval(interval):
    return (f"{interval.goodput:.0f}/s, {interval.failed_share:.0%} failed, "
            f"p99 {1000 * interval.p99_s:.0f} ms, {interval.read_rate:.0f} reads/s")


async def start_load(cluster, room_rate):
    """Raises the rate in steps, in which the coordinators connect to the mixers."""
    load = RoomLoad(cluster.api)
    for share in (0.25, 0.5, 1):
        load.set_room_rate(share * room_rate)
        await asyncio.sleep(4)
    return load


async def find_best_rate(cluster):
    """Returns the highest rate with under 1% of failures and a p99 under 1 s."""
    load, best_rate = await start_load(cluster, FIRST_ROOM_RATE), FIRST_ROOM_RATE
    while True:
        load.set_room_rate(RATE_STEP * best_rate)
        interval = await measure_interval(cluster, load)
        if interval.failed_share >= 0.01 or interval.p99_s >= 1:
            print(f"best: {best_rate:.0f} rooms/s; beyond it: {format_interval(interval)}")
            return best_rate
        best_rate *= RATE_STEP


async def measure_stall(cluster, load, stall_s):
    before = await measure_interval(cluster, load)
    read_count = await asyncio.to_thread(count_reads, cluster)
    for node_id in cluster.list_nodes("etcd"):
        cluster.pause_node(node_id)
    await asyncio.sleep(stall_s)
    for node_id in cluster.list_nodes("etcd"):
        cluster.resume_node(node_id)
    after = [await measure_interval(cluster, load, read_count)]
    after += [await measure_interval(cluster, load) for _ in range(3)]
    print(f"before the stall of {stall_s} s: {format_interval(before)}")
    for index, interval in enumerate(after):
        print(f"  from {index * INTERVAL_S} s after it: {format_interval(interval)}")
    goodput_ratio = after[1].goodput / max(1, before.goodput)
    read_ratio = after[0].read_rate * INTERVAL_S / (stall_s + INTERVAL_S) / before.read_rate
    return Verdict(goodput_ratio >= 0.9 and read_ratio <= 2,
                   f"{stall_s} s: {goodput_ratio:.0%} of the goodput, {read_ratio:.1f} x the reads",
                   before.failed_share < 0.01)


async def measure_stalls(cluster, room_rate):
    load = await start_load(cluster, room_rate)
    verdicts = [await measure_stall(cluster, load, stall_s) for stall_s in (3, 30)]
    return Verdict(all(verdict.is_correct for verdict in verdicts),
                   "; ".join(verdict.figure for verdict in verdicts),
                   all(verdict.is_control_correct for verdict in verdicts))


def measure(prefix):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    room_rate = ROOM_RATE
    if not room_rate:
        with start_cluster(prefix) as cluster:
            room_rate = 0.8 * asyncio.run(find_best_rate(cluster))
    with start_cluster(prefix) as cluster:
        return asyncio.run(measure_stalls(cluster, room_rate))


if __name__ == "__main__":
    run_measurement(measure)
