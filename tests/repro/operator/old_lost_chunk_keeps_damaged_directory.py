"""store-2 gets a corrupt index while its peers are verified and stay up.

Trigger: an earlier take was sealed with lost chunks. Control: that take lost none.
Expected (S18, P9): damaged-* is deleted after the rebuild, and an erasure is complete.
"""

import os
import signal
import time

from deployment import Deployment, map_in_parallel, poll_until, run_script
from stage import Verdict


def rebuild_store(prefix, base_port, has_trigger):
    with Deployment(prefix, base_port) as cluster:
        room_id = cluster.start_cluster().create_room()
        [singer] = cluster.join_singers(room_id, ["ann"])
        take_id = cluster.start_take(room_id)
        time.sleep(3)
        store_ids = cluster.list_node_ids("store")
        for node_id in store_ids:
            cluster.stop_node(node_id, signal.SIGKILL)
        if has_trigger:
            for path in cluster.directory.glob("store-*/takes-*/**/*.segment"):
                os.truncate(path, 4096)
        for node_id in store_ids:
            cluster.start_node(node_id)
        cluster.send_command(room_id, "stop")
        cluster.wait_for_take(take_id)
        cluster.wait_for_nodes(25)
        singer.kill()
        cluster.stop_node("store-2", signal.SIGKILL)
        data_directory = cluster.get_data_directory("store-2")
        for path in data_directory.glob("takes-*/index/MANIFEST-*"):
            content = bytearray(path.read_bytes())
            content[20] ^= 1
            path.write_bytes(content)
        cluster.start_node("store-2")
        time.sleep(3)
        cluster.wait_for_nodes(25)
        is_complete = poll_until(
            lambda: cluster.call_api("/v1/users/bob", method="DELETE")["is_complete"], 15, 1)
        directory_count = len(list(data_directory.glob("damaged-*")))
        return is_complete, f"is_complete is {is_complete}; {directory_count} damaged-* remain"


def check_case(prefix, base_port):
    control, case = map_in_parallel(
        lambda arguments: rebuild_store(prefix, *arguments),
        [(base_port, False), (base_port + 100, True)],
    )
    return Verdict(case[0], f"{case[1]} (control: {control[1]})", control[0])


if __name__ == "__main__":
    run_script(check_case, 20600)
