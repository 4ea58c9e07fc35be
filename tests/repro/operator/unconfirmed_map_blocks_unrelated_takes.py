"""Two of six stores die, and etcd is replaced as in docs/runbooks/etcd-lost.md.

This is the loss of two machines that each run an etcd member and a store. 40 s later, a third
store restarts on its intact disk.
Expected (S14, O16): every take that was readable before the restart is readable again.
Control: etcd keeps its data.
"""

import signal
import time

from deployment import Deployment, map_in_parallel, poll_until, run_script
from stage import Verdict

BATCH_COUNT = 4
BATCH_TAKE_COUNT = 8
MOVE_PERIOD_S = 40
RECOVERY_TIMEOUT_S = 60


def count_blocked_takes(prefix, base_port, replaces_etcd):
    """Returns how many takes the restart made unreadable, and how many were readable before."""
    with Deployment(prefix, base_port) as cluster:
        cluster.start_cluster(store_count=6)
        hashes = {}
        for _ in range(BATCH_COUNT):
            hashes.update(cluster.record_takes(BATCH_TAKE_COUNT, duration_s=1))

        def list_readable_takes():
            results = map_in_parallel(cluster.hash_take, list(hashes))
            return {key for key, result in zip(hashes, results) if result == hashes[key]}

        for node_id in ("store-0", "store-1"):
            cluster.stop_node(node_id, signal.SIGKILL)
        if replaces_etcd:
            cluster.replace_etcd_cluster()
        time.sleep(MOVE_PERIOD_S)
        readable_ids = list_readable_takes()
        cluster.stop_node("store-2")
        cluster.start_node("store-2")
        time.sleep(2)
        poll_until(lambda: readable_ids <= list_readable_takes(), RECOVERY_TIMEOUT_S, 1)
        print(f"replaces_etcd={replaces_etcd}:", cluster.run_cli("status")[1], sep="\n")
        return len(readable_ids - list_readable_takes()), len(readable_ids)


def check_case(prefix, base_port):
    control, case = map_in_parallel(
        lambda arguments: count_blocked_takes(prefix, *arguments),
        [(base_port, False), (base_port + 100, True)],
    )
    figure = (
        f"{case[0]} of {case[1]} takes stay unreadable for {RECOVERY_TIMEOUT_S} s after the "
        f"restart (control: {control[0]} of {control[1]})"
    )
    return Verdict(case[0] == 0, figure, control[0] == 0)


if __name__ == "__main__":
    run_script(check_case, 20600)
