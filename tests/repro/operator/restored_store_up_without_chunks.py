"""A store is restored from a copy that was made while it ran: segments/ first, index/ later.

Trigger: takes are recorded between the two parts of the copy, as during a long `tar` or `cp -r`.
store-0, which has 4,000 older takes, is restored from the copy. scrub_mb_per_s = 1 makes its 14 MB
take as long to scrub as 140 MB do by default.
Expected (O8, O10, S13): once the status shows every store as `up`, store-0 has caught up. To read
its copy, the other two stores then lose their disks and rebuild from it with `accept-data-loss`.
Control: both parts are copied before those takes, which is an ordinary old backup.
"""

import shutil
import signal
import time

from deployment import Deployment, map_in_parallel, poll_until, run_script
from stage import Verdict

TAKE_COUNT = 8


def record_empty_takes(cluster, take_count):
    room_id = cluster.create_room(seat_count=2)
    for _ in range(take_count):
        for kind in ("play", "stop"):
            cluster.try_api(f"/v1/rooms/{room_id}/commands", {"kind": kind})
            time.sleep(0.7)


def copy_part(cluster, name, backup_name):
    process = cluster.processes["store-0"]
    process.send_signal(signal.SIGSTOP)  # Each part is consistent in itself.
    source = cluster.get_data_directory("store-0") / "takes-v1" / name
    shutil.copytree(source, cluster.directory / backup_name / "takes-v1" / name)
    process.send_signal(signal.SIGCONT)


def restore_store(cluster, backup_name, hashes):
    """Returns the results of the reads that differ from hashes."""
    cluster.stop_node("store-0")
    shutil.rmtree(cluster.get_data_directory("store-0"))
    shutil.copytree(cluster.directory / backup_name, cluster.get_data_directory("store-0"))
    cluster.start_node("store-0")
    cluster.wait_for_nodes()
    metrics = cluster.get_metrics("store-0")
    names = ("trust", "incomplete_takes", "corrupt_blobs_total", "repaired_bytes_total")
    print(f"{backup_name}, when up:", {name: metrics[f"cuckoo_store_{name}"] for name in names})
    for node_id in ("store-1", "store-2"):
        cluster.stop_node(node_id, signal.SIGKILL)
    for node_id in ("store-1", "store-2"):
        shutil.rmtree(cluster.get_data_directory(node_id) / "takes-v1")
        (cluster.get_data_directory(node_id) / "accept-data-loss").touch()
        cluster.start_node(node_id)

    def list_failures():
        results = {take_id: cluster.hash_take(take_id) for take_id in hashes}
        return [result for take_id, result in results.items() if result != hashes[take_id]]

    poll_until(lambda: not list_failures(), 25, 1)
    return list_failures()


def check_case(prefix, base_port):
    with Deployment(prefix, base_port, settings={"store": {"scrub_mb_per_s": 1}}) as cluster:
        cluster.start_cluster()
        user_ids = [f"singer-{index}" for index in range(4)]
        tasks = [lambda: cluster.record_take(user_ids, duration_s=70)] * 6
        map_in_parallel(
            lambda task: task(), tasks + [lambda: record_empty_takes(cluster, 40)] * 100
        )
        copy_part(cluster, "segments", "old-backup")
        copy_part(cluster, "index", "old-backup")
        copy_part(cluster, "segments", "live-backup")
        hashes = cluster.record_takes(TAKE_COUNT)
        time.sleep(1)
        copy_part(cluster, "index", "live-backup")
        control = restore_store(cluster, "old-backup", hashes)
        cluster.wait_for_nodes()
        case = restore_store(cluster, "live-backup", hashes)
    figure = (
        f"a store that was up lacked {len(case)} of {TAKE_COUNT} takes: reads got {case} (control: "
        f"{control})"
    )
    return Verdict(not case, figure, not control)


if __name__ == "__main__":
    run_script(check_case, 21800)
