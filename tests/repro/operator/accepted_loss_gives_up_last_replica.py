"""Two stores are started with `accept-data-loss` while the last replica's machine is rebooting.

Trigger: store-1 and store-2 lose their disks. They are started as in docs/runbooks/store-down.md,
while store-0, whose disk is intact, is down for 35 s. The backend repeats a user's erasure until it
is complete.
Expected (O11, S15, S22): they rebuild from the last replica. Until then a read gets 503, not 404,
and a user whose erasure was reported as complete is not brought back by the store that was down.
Control: store-0 keeps running.
"""

import shutil
import signal
import time

from deployment import Deployment, map_in_parallel, run_script, wait_until
from stage import Verdict

DOWNTIME_S = 35


def accept_loss(prefix, base_port, reboots_last_replica):
    """Returns the count of reads that got 404, and of the erased user's frames that are
    readable."""
    with Deployment(prefix, base_port) as cluster:
        take_id = cluster.start_cluster().record_take(["ann", "bo"])
        time.sleep(2)
        for node_id in ("store-1", "store-2"):
            cluster.stop_node(node_id, signal.SIGKILL)
            shutil.rmtree(cluster.get_data_directory(node_id))
        if reboots_last_replica:
            cluster.stop_node("store-0")
        return_time = time.monotonic() + DOWNTIME_S
        for node_id in ("store-1", "store-2"):
            cluster.get_data_directory(node_id).mkdir()
            (cluster.get_data_directory(node_id) / "accept-data-loss").touch()
            cluster.start_node(node_id)

        def try_erasure():
            status, erasure = cluster.try_api("/v1/users/ann", method="DELETE")
            return status == 200 and erasure["is_complete"] and erasure

        not_found_count, erasure = 0, None
        while time.monotonic() < return_time:
            not_found_count += cluster.try_api(f"/v1/takes/{take_id}")[0] == 404
            erasure = erasure or try_erasure()
            time.sleep(1)
        if reboots_last_replica:
            cluster.start_node("store-0")
        cluster.wait_for_nodes()
        erasure = erasure or wait_until(try_erasure, 30, "the erasure")
        time.sleep(5)
        take = cluster.wait_for_take(take_id)
        user_ids = {p["member_id"]: p["user_id"] for p in take["description"]["participants"]}
        print(f"reboots_last_replica={reboots_last_replica}: erasure {erasure}, singers {user_ids}")
        frame_counts = [
            s["frame_count"] for s in take["stems"] if user_ids[s["member_id"]] == "ann"
        ]
        return not_found_count, sum(frame_counts)


def check_case(prefix, base_port):
    control, case = map_in_parallel(
        lambda arguments: accept_loss(prefix, *arguments),
        [(base_port, False), (base_port + 100, True)],
    )
    text = "{} reads of an intact take got 404, and {} frames of the erased user are readable"
    figure = f"{text.format(*case)} (control: {control[0]} and {control[1]})"
    return Verdict(case == (0, 0), figure, control == (0, 0))


if __name__ == "__main__":
    run_script(check_case, 21600)
