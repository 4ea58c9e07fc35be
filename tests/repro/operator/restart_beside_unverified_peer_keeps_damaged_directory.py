"""store-0 starts with a corrupt index, and restarts 3.5 s later. etcd and both peers answer it.

Trigger: store-1 has restarted 0.5 s before store-0, as after a power loss, with an intact disk.
Expected (P9, SEC-12's fix): an erasure is complete within 40 s of the rebuild.
Control: store-1 does not restart.
"""

import signal
import time

from deployment import Deployment, map_in_parallel, poll_until, run_script
from stage import Verdict


def restart_in_rebuild(prefix, base_port, has_trigger):
    with Deployment(prefix, base_port) as cluster:
        cluster.start_cluster().record_takes(1)
        restarted_ids = ["store-0", "store-1"] if has_trigger else ["store-0"]
        for node_id in restarted_ids:
            cluster.stop_node(node_id, signal.SIGKILL)
        data_directory = cluster.get_data_directory("store-0")
        for path in data_directory.glob("takes-*/index/MANIFEST-*"):
            content = bytearray(path.read_bytes())
            content[20] ^= 1
            path.write_bytes(content)
        for node_id in reversed(restarted_ids):
            cluster.start_node(node_id)
            time.sleep(0.5)
        time.sleep(3)
        cluster.stop_node("store-0")
        cluster.start_node("store-0")
        time.sleep(3)
        cluster.wait_for_nodes()
        is_complete = poll_until(
            lambda: cluster.call_api("/v1/users/user-0", method="DELETE")["is_complete"], 40, 1)
        directory_count = len(list(data_directory.glob("damaged-*")))
        return is_complete, f"is_complete is {is_complete}; {directory_count} damaged-* remain"


def check_case(prefix, base_port):
    control, case = map_in_parallel(
        lambda arguments: restart_in_rebuild(prefix, *arguments),
        [(base_port, False), (base_port + 100, True)],
    )
    return Verdict(case[0], f"{case[1]} (control: {control[1]})", control[0])


if __name__ == "__main__":
    run_script(check_case, 20600)
