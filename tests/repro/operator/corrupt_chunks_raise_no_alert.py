"""Damaged chunks are replaced without being counted, so CuckooStoreCorrupt cannot fire.

Trigger 1: the segment file of the stopped store-2 is truncated, and its scrubber repairs it.
Trigger 2: a different chunk is corrupted on each store, and reads replace them before a scrub.
Expected (S17, O25): cuckoo_store_corrupt_blobs_total rises on each store that replaced a chunk.
Control: the corruption of trigger 2, found by the scrubbers.
"""

import base64
import os
import time

from deployment import Deployment, map_in_parallel, run_script
from stage import Verdict

STORE_IDS = ["store-0", "store-1", "store-2"]


def count_silent_repairs(prefix, base_port, damage):
    """Returns the counts of stores that copied chunks, and of those that counted no corrupt one."""
    settings = {"store": {"scrub_interval_s": 600 if damage == "read" else 2}}
    with Deployment(prefix, base_port, settings=settings) as cluster:
        take_id = cluster.start_cluster().record_take(duration_s=3)
        frames = cluster.call_api(f"/v1/takes/{take_id}/frames")["frames"]
        time.sleep(3)
        initial_metrics = [cluster.get_metrics(node_id) for node_id in STORE_IDS]
        for index, node_id in enumerate(STORE_IDS):
            (path,) = cluster.get_data_directory(node_id).rglob("*.segment")
            offset = path.read_bytes().index(base64.b64decode(frames[20 + 40 * index]["payload"]))
            if damage != "truncation":
                with open(path, "r+b") as file:
                    file.seek(offset)
                    file.write(b"corrupt")
            elif node_id == "store-2":
                cluster.stop_node(node_id)
                os.truncate(path, offset)
                cluster.start_node(node_id)
        for _ in range(30):
            if damage == "read":
                cluster.hash_take(take_id)
            time.sleep(0.5)
        corrupt_counts = []
        for node_id, initial in zip(STORE_IDS, initial_metrics):
            metrics = cluster.get_metrics(node_id)
            name = "cuckoo_store_repaired_bytes_total"
            if metrics[name] > initial[name]:
                corrupt_counts.append(metrics["cuckoo_store_corrupt_blobs_total"])
        if not corrupt_counts:
            raise RuntimeError(f"no store copied a chunk with damage={damage}")
        return len(corrupt_counts), corrupt_counts.count(0)


def check_case(prefix, base_port):
    control, truncation, read = map_in_parallel(
        lambda arguments: count_silent_repairs(prefix, *arguments),
        [(base_port, "scrub"), (base_port + 100, "truncation"), (base_port + 200, "read")],
    )
    figure = (
        f"the counter stayed 0 on {truncation[1]} of {truncation[0]} stores that replaced "
        f"truncated chunks, and on {read[1]} of {read[0]} whose reads replaced a corrupt one "
        f"(control: {control[1]} of {control[0]})"
    )
    return Verdict(truncation[1] == read[1] == 0, figure, control[1] == 0)


if __name__ == "__main__":
    run_script(check_case, 25400)
