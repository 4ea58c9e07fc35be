"""Records takes without an archive, then turns it on, and times the copy and the move to MinIO.

PREFIX/bin must have minio, as after scripts/test-regression. All files are on a tmpfs. The CPU
times include the work of the next seconds, and exclude what the nodes use when they are idle.
"""

import argparse
import concurrent.futures
import contextlib
import re
import shutil
import time
from pathlib import Path

import psutil

from support.api import UploadingSinger
from support.cluster import CLIENT_PORT, Cluster, get_url
from support.minio import Minio
from support.polling import wait_until
from support.sandbox import Sandbox

SINGER_COUNT = 4
QUIET_PERIOD_S = 8
# Stores erase the chunks of moved takes after 30 s.
ERASURE_PERIOD_S = 36
STORE_IDS = ["store-0", "store-1", "store-2"]
SAVED_NAMES = ["secrets", "etcd-0", *STORE_IDS]
WORKLOAD = """name = "archive"
seed = 1
duration_s = {duration_s}
[[rooms]]
count = {take_count}
singers = {{ {singer_count} = 1 }}
audio_fraction = 0
"""


def record_empty_take(cluster, index):
    room = cluster.create_room()
    singers = [UploadingSinger(room, f"user-{index}-{seat}") for seat in range(SINGER_COUNT)]
    room.start_take()
    for singer in singers:
        singer.declare_frames()
        singer.leave_room()
    room.send_command("stop")
    room.wait_for_take(is_complete=True)
    room.send_command("close")


def record_takes(cluster, arguments):
    """Leaves the stopped nodes' files in arguments.takes_dir."""
    sandbox = cluster.sandbox
    cluster.settings["mixer"] = {"thread_seat_limit": 600, "extra_silence_timeout_s": 600}
    cluster.start()
    if arguments.song_s:
        (sandbox.directory / "workload.toml").write_text(WORKLOAD.format(
            duration_s=arguments.song_s, take_count=arguments.takes, singer_count=SINGER_COUNT))
        sandbox.start_command("cuckoo-harness", "run", "workload.toml", "--output-dir", "run",
                              "--config", cluster.config_path).wait()
    else:
        with concurrent.futures.ThreadPoolExecutor(24) as pool:
            list(pool.map(lambda index: record_empty_take(cluster, index), range(arguments.takes)))
    for node_id in cluster.list_nodes():
        cluster.stop_node(node_id)
    for name in SAVED_NAMES:
        shutil.copytree(sandbox.directory / name, arguments.takes_dir / name)


def start_with_takes(cluster, takes_directory):
    directory = cluster.sandbox.directory
    for name in SAVED_NAMES:
        shutil.rmtree(directory / name, ignore_errors=True)
        shutil.copytree(takes_directory / name, directory / name)
    cluster.api.api_key = (directory / "secrets/api-key").read_text().strip()
    cluster.api.urls = [get_url("coordinator-0", CLIENT_PORT)]
    cluster.start_etcd(1)
    for node_id in [*STORE_IDS, "coordinator-0"]:
        cluster.start_node(node_id)
    cluster.wait_for_nodes()
    time.sleep(QUIET_PERIOD_S)


def read_cpu_times(cluster, minio):
    processes = {role: [cluster.nodes[node_id] for node_id in cluster.list_nodes(role)]
                 for role in ("coordinator", "store", "etcd")} | {"minio": [minio.process]}
    return {name: sum(sum(psutil.Process(process.pid).cpu_times()[:2]) for process in group)
            for name, group in processes.items()}


def time_phase(cluster, minio, keep_s, metric, take_count):
    """Returns the milliseconds of CPU per take, without MinIO's."""
    def read_count():
        return cluster.read_metric("coordinator-0", f"cuckoo_archive_{metric}_total")

    # A paused MinIO keeps the coordinator's start out of the measurement.
    psutil.Process(minio.process.pid).suspend()
    cluster.settings["coordinator"] = minio.get_settings() | {"archive_keep_s": keep_s}
    cluster.restart_node("coordinator-0")
    time.sleep(2)
    start_times, start_time = read_cpu_times(cluster, minio), time.monotonic()
    psutil.Process(minio.process.pid).resume()
    wait_until(lambda: read_count() >= take_count, metric, 120, interval_s=0.25)
    rate = take_count / (time.monotonic() - start_time)
    time.sleep(ERASURE_PERIOD_S if keep_s == 0 else QUIET_PERIOD_S)
    end_times, duration_s = read_cpu_times(cluster, minio), time.monotonic() - start_time
    time.sleep(2 * QUIET_PERIOD_S)
    costs_ms = {
        name: 1000 / take_count * (end_times[name] - start_times[name] -
                                   (later_time - end_times[name]) * duration_s / QUIET_PERIOD_S / 2)
        for name, later_time in read_cpu_times(cluster, minio).items()}
    print(f"{metric}: {rate:.1f} takes/s; CPU ms per take:",
          *(f"{name} {cost_ms:.2f}" for name, cost_ms in costs_ms.items()), flush=True)
    return sum(costs_ms.values()) - costs_ms["minio"]


def list_takes(cluster):
    page = cluster.api.call("GET", "/v1/takes?limit=100")
    yield from page["takes"]
    while page.get("next_page_token"):
        page = cluster.api.call("GET", f"/v1/takes?limit=100&page_token={page['next_page_token']}")
        yield from page["takes"]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("prefix")
    parser.add_argument("takes_dir", type=Path, help="keeps the recorded takes for later runs")
    parser.add_argument("--takes", type=int, default=1000)
    parser.add_argument("--song-s", type=int, default=0, help="sung through mixers, all at once")
    arguments = parser.parse_args()
    with contextlib.closing(Sandbox(arguments.prefix)) as sandbox:
        minio, cluster = Minio(sandbox), Cluster(sandbox)
        if not arguments.takes_dir.exists():
            record_takes(cluster, arguments)
        start_with_takes(cluster, arguments.takes_dir)
        takes = list(list_takes(cluster))
        cost_ms = time_phase(cluster, minio, 86400, "copied_revisions", len(takes))
        cost_ms += time_phase(cluster, minio, 0, "moved_takes", len(takes))
        listing = minio.send_request("GET", "?list-type=2&prefix=archive%2Ftakes%2F").decode()
        byte_count = sum(map(int, re.findall(r"<Size>(\d+)<", listing)))
        frame_count = sum(take["frame_count"] * len(take["singers"]) for take in takes) / len(takes)
        print(f"{len(takes)} takes, each with {frame_count:.0f} positions of singers and "
              f"{byte_count / listing.count('/revision-'):.0f} bytes: {cost_ms:.2f} ms of CPU")


if __name__ == "__main__":
    main()
