"""Records takes without an archive, then turns it on, and times the copy and the move to MinIO.

PREFIX/bin must have minio, as after scripts/test-regression. All files are on a tmpfs.
"""

import argparse
import concurrent.futures
import contextlib
import re
import time

import psutil

from support.api import UploadingSinger
from support.cluster import Cluster
from support.minio import Minio
from support.polling import wait_until
from support.sandbox import Sandbox

SINGER_COUNT = 4
UPLOAD_FRAME_COUNT = 500


def record_take(cluster, index, frame_count):
    room = cluster.create_room()
    singers = [UploadingSinger(room, f"user-{index}-{seat}") for seat in range(SINGER_COUNT)]
    room.start_take()
    for first_index in range(0, frame_count, UPLOAD_FRAME_COUNT):
        for singer in singers:
            singer.upload_frames(min(UPLOAD_FRAME_COUNT, frame_count - first_index))
    for singer in singers:
        singer.declare_frames()
        singer.leave_room()
    room.send_command("stop")
    room.wait_for_take(is_complete=True)
    room.send_command("close")


def read_cpu_times(processes):
    return {name: sum(sum(psutil.Process(process.pid).cpu_times()[:2]) for process in group)
            for name, group in processes.items()}


def time_phase(cluster, minio, keep_s, metric, take_count):
    cluster.settings["coordinator"] = minio.get_settings() | {"archive_keep_s": keep_s}
    cluster.restart_node("coordinator-0")
    processes = {role: [cluster.nodes[node_id] for node_id in cluster.list_nodes(role)]
                 for role in ("coordinator", "store", "etcd")} | {"minio": [minio.process]}
    wait_until(lambda: cluster.get_readiness_status("coordinator-0") == 200, "the coordinator")
    start_times, start_time = read_cpu_times(processes), time.monotonic()
    wait_until(lambda: cluster.read_metric("coordinator-0", metric) >= take_count, metric, 3600)
    duration_s, end_times = time.monotonic() - start_time, read_cpu_times(processes)
    print(f"{metric}: {take_count / duration_s:.1f} takes/s; CPU ms per take:", *(
        f"{name} {1000 * (end_times[name] - start_times[name]) / take_count:.1f}"
        for name in processes), flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("prefix")
    parser.add_argument("--takes", type=int, default=1000)
    parser.add_argument("--frames", type=int, default=0, help="of each of the four singers")
    arguments = parser.parse_args()
    with contextlib.closing(Sandbox(arguments.prefix)) as sandbox:
        minio, cluster = Minio(sandbox), Cluster(sandbox)
        cluster.settings["mixer"] = {"thread_seat_limit": 600, "extra_silence_timeout_s": 600}
        cluster.start()
        with concurrent.futures.ThreadPoolExecutor(24) as pool:
            list(pool.map(lambda index: record_take(cluster, index, arguments.frames),
                          range(arguments.takes)))
        for node_id in cluster.list_nodes("mixer"):
            cluster.stop_node(node_id)
        time_phase(cluster, minio, 86400, "cuckoo_archive_copied_revisions_total", arguments.takes)
        time.sleep(3)
        time_phase(cluster, minio, 0, "cuckoo_archive_moved_takes_total", arguments.takes)
        listing = minio.send_request("GET", "?list-type=2&prefix=archive%2Ftakes%2F").decode()
        byte_count = sum(map(int, re.findall(r"<Size>(\d+)<", listing)))
        print(f"{byte_count / listing.count('/revision-'):.0f} bytes per take")


if __name__ == "__main__":
    main()
