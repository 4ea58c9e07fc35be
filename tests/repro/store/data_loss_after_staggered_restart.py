"""All six stores are killed, as by a power loss. Three start at once, and three 25 s later.

Every disk is intact. repair_mb_per_s is 1, so that 85 MB a store stand in for 8.5 GB at the
default.

Right: once all stores run, no read fails with data_loss, which means that "no reachable store has
an intact copy" (docs/api.md), and after 20 s no read fails at all.
Control: all six stores start 25 s after the kill.
"""

import signal
import time

import store_cluster
import upload_client

STORE_IDS = [f"store-{index}" for index in range(6)]
STORE_ARGUMENTS = ["--repair-mb-per-s", 1]
RECOVERY_S = 20


def run_scenario(cluster, is_staggered):
    cluster.start_cluster(store_count=6)
    rooms = upload_client.record_many_takes(cluster, take_count=350, frame_count=750)
    time.sleep(2)
    cluster.wait_for_stores_up(STORE_IDS)
    for node_id in STORE_IDS:
        cluster.stop_node(node_id, signal.SIGKILL)
    early_count = 3 if is_staggered else 0
    for node_id in STORE_IDS[:early_count]:
        cluster.start_node(node_id, *STORE_ARGUMENTS)
    time.sleep(25)
    for node_id in STORE_IDS[early_count:]:
        cluster.start_node(node_id, *STORE_ARGUMENTS)
    start_time = time.monotonic()

    data_loss_errors, last_error_s = {}, 0
    while (elapsed_s := time.monotonic() - start_time) < RECOVERY_S + 5:
        if errors := upload_client.list_read_errors(cluster, rooms):
            last_error_s = elapsed_s
        data_loss_errors |= {key: error for key, error in errors.items() if "data_loss" in error}
        time.sleep(0.5)
    return not data_loss_errors and last_error_s < RECOVERY_S, (
        f"with every store running on its intact disk, {len(data_loss_errors)} of {len(rooms)} "
        "takes "
        f"got data_loss; example: {next(iter(data_loss_errors.values()), None)}"
    )


if __name__ == "__main__":
    store_cluster.run_control_and_case(run_scenario, 13400)
