"""store-2 is down during a take. Then store-0 gets a corrupt index and store-1 loses its segments.

Trigger: the take is still open. Control: it is finished.
Expected (S18): store-0 keeps damaged-*, which has the only copy of the saved frames.
Each runs with and without a restart of store-0 during its rebuild.
"""

import itertools
import os
import signal
import time

from deployment import Deployment, map_in_parallel, run_script
from stage import Verdict


def count_damaged_directories(prefix, base_port, is_take_open, has_restart):
    with Deployment(prefix, base_port) as cluster:
        cluster.start_cluster().record_takes(1)
        cluster.stop_node("store-2", signal.SIGKILL)
        if is_take_open:
            room_id = cluster.create_room()
            [singer] = cluster.join_singers(room_id, ["ann"])
            take_id = cluster.start_take(room_id)
            time.sleep(7)
            singer.kill()
        else:
            take_id = cluster.record_take(duration_s=6)
        for node_id in ("store-0", "store-1"):
            cluster.stop_node(node_id, signal.SIGKILL)
        for path in cluster.get_data_directory("store-1").glob("takes-*/**/*.segment"):
            os.truncate(path, 4096)
        data_directory = cluster.get_data_directory("store-0")
        for path in data_directory.glob("takes-*/index/MANIFEST-*"):
            content = bytearray(path.read_bytes())
            content[20] ^= 1
            path.write_bytes(content)
        for node_id in ("store-2", "store-1", "store-0"):
            cluster.start_node(node_id)
            time.sleep(0.3)
        if has_restart:
            time.sleep(3)
            cluster.stop_node("store-0")
            cluster.start_node("store-0")
        time.sleep(15)
        if is_take_open:
            cluster.send_command(room_id, "stop")
            cluster.wait_for_take(take_id)
        directory_count = len(list(data_directory.glob("damaged-*")))
        print(f"{is_take_open=}, {has_restart=}: {directory_count} damaged-*, "
              f"frames or status: {cluster.hash_take(take_id)}")
        return directory_count


def check_case(prefix, base_port):
    counts = map_in_parallel(
        lambda entry: count_damaged_directories(prefix, base_port + 100 * entry[0], *entry[1]),
        list(enumerate(itertools.product([False, True], repeat=2))),
    )
    figure = f"damaged-* without and with a restart: {counts[2:]} (control: {counts[:2]})"
    return Verdict(all(counts[2:]), figure, all(counts[:2]))


if __name__ == "__main__":
    run_script(check_case, 20600)
