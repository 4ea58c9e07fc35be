"""After the etcd-lost runbook, three stores with an empty data_dir start before those that have the
takes.

Trigger: all stores are stopped, and etcd is replaced; mixers and coordinators keep running. Three
empty stores (new machines, or missed mounts) start 10 s before the three intact ones. The backend
repeats a user's erasure until it is complete.
Expected (O16, S15, S22): a read gets the take or 503, never 404, and the erased user does not come
back.
Control: etcd keeps its data.
"""

import time

from deployment import Deployment, map_in_parallel, run_script, wait_until
from stage import Verdict


def restart_stores(prefix, base_port, loses_etcd):
    """Returns the count of reads that got 404, and of the erased user's frames that are
    readable."""
    with Deployment(prefix, base_port) as cluster:
        take_id = cluster.start_cluster().record_take(["ann", "bo"])
        time.sleep(2)
        intact_ids = cluster.list_node_ids("store")
        for node_id in intact_ids:
            cluster.stop_node(node_id)
        if loses_etcd:
            cluster.replace_etcd_cluster()
        for node_id in ("store-3", "store-4", "store-5"):
            cluster.start_node(node_id)

        def try_erasure():
            status, erasure = cluster.try_api("/v1/users/ann", method="DELETE")
            return status == 200 and erasure["is_complete"] and erasure

        not_found_count, erasure, deadline = 0, None, time.monotonic() + 10
        while time.monotonic() < deadline:
            not_found_count += cluster.try_api(f"/v1/takes/{take_id}")[0] == 404
            erasure = erasure or try_erasure()
            time.sleep(1)
        for node_id in intact_ids:
            cluster.start_node(node_id)
        cluster.wait_for_nodes()
        erasure = erasure or wait_until(try_erasure, 30, "the erasure")
        time.sleep(5)
        take = cluster.wait_for_take(take_id)
        user_ids = {p["member_id"]: p["user_id"] for p in take["description"]["participants"]}
        print(f"loses_etcd={loses_etcd}: erasure {erasure}, singers {user_ids}")
        frame_counts = [
            s["frame_count"] for s in take["stems"] if user_ids[s["member_id"]] == "ann"
        ]
        return not_found_count, sum(frame_counts)


def check_case(prefix, base_port):
    control, case = map_in_parallel(
        lambda arguments: restart_stores(prefix, *arguments),
        [(base_port, False), (base_port + 100, True)],
    )
    text = "{} reads of an intact take got 404, and {} frames of the erased user are readable"
    figure = f"{text.format(*case)} (control: {control[0]} and {control[1]})"
    return Verdict(case == (0, 0), figure, control == (0, 0))


if __name__ == "__main__":
    run_script(check_case, 20600)
