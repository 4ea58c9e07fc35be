"""A store under 256 MiB free is restarted during a song. 15 s later, another store is killed.

Right: a full store still serves reads (docs/runbooks/store-full.md), and with one store down every
take stays readable, so an earlier take can be read within 60 s. Control: the store has 600 MiB
free.
"""

import signal
import time

import stage
import store_cluster

FULL_ID, KILLED_ID = "store-2", "store-1"


def run_scenario(cluster, is_store_full):
    cluster.start_cluster(uses_small_disks=True)
    take_id = cluster.record_takes(room_count=1, duration_s=2)[0].take_id
    cluster.start_songs(room_count=1, duration_s=25)
    cluster.set_free_bytes(FULL_ID, (250 if is_store_full else 600) * store_cluster.MIB)
    time.sleep(1)
    cluster.stop_node(FULL_ID, signal.SIGTERM)
    cluster.start_node(FULL_ID)
    time.sleep(15)
    cluster.stop_node(KILLED_ID)
    kill_time = time.monotonic()
    is_readable = stage.poll_until(lambda: cluster.get_take_state(take_id) == "finished", 60, 1)
    return is_readable, (
        f"{time.monotonic() - kill_time:.0f} s after the kill, the earlier take is "
        f"'{cluster.get_take_state(take_id)}'; cuckoo_store_trust of {FULL_ID} is "
        f"{cluster.read_metrics(FULL_ID)['cuckoo_store_trust']:.0f}"
    )


if __name__ == "__main__":
    store_cluster.enter_mount_namespace()
    store_cluster.run_control_and_case(run_scenario, 13800)
