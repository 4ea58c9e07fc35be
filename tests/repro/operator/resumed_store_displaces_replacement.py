"""A frozen store is replaced under its id, as docs/runbooks/store-down.md says, and then resumes.

Trigger: store-2 is frozen, and a store with its id and an empty data_dir rebuilds at another
address. While store-1 is stopped, one take is recorded, one is deleted and one user is erased.
store-0 and the replacement are then killed, the first store-2 resumes, and store-1 starts.
Expected (S9, S13, S22): 503 or the correct answer. The first store-2 has none of the writes that
were acknowledged under its id, and etcd, the mixers and the peers have the later write mark.
Control: the first store-2 is restarted on its old data_dir instead of resumed.
"""

import signal
import time

from deployment import Deployment, map_in_parallel, run_script, wait_until
from stage import Verdict

OBSERVATION_S = 40
REPLACEMENT_SETTINGS = {"store-3": {"id": "store-2", "rack": "rack-2"}}


def count_wrong_reads(prefix, base_port, is_restarted):
    """Returns the counts of 404 for a finished take, of deleted takes and of erased users read."""
    with Deployment(prefix, base_port, settings=REPLACEMENT_SETTINGS) as cluster:
        deleted_take_id, erased_take_id = cluster.start_cluster().record_takes(2)
        first_process = cluster.processes["store-2"]
        first_process.send_signal(signal.SIGSTOP)
        time.sleep(7)
        cluster.start_node("store-3")
        wait_until(
            lambda: cluster.is_ready("store-3") and cluster.get_node_states()["store-2"] == "up",
            60,
            "the replacement's rebuild",
        )

        cluster.stop_node("store-1")
        time.sleep(3)
        new_take_id = cluster.record_take()
        cluster.call_api(f"/v1/takes/{deleted_take_id}", method="DELETE")
        erasure = cluster.call_api("/v1/users/user-1", method="DELETE")
        if not erasure["is_complete"]:
            raise RuntimeError(f"the erasure is incomplete: {erasure}")
        for node_id in ("store-0", "store-3"):
            cluster.stop_node(node_id, signal.SIGKILL)
        if is_restarted:
            cluster.stop_node("store-2", signal.SIGKILL)
            cluster.start_node("store-2")
        else:
            first_process.send_signal(signal.SIGCONT)
        cluster.start_node("store-1")

        counts = [0, 0, 0]
        deadline = time.monotonic() + OBSERVATION_S
        while time.monotonic() < deadline:
            new, deleted, erased = map_in_parallel(
                lambda take_id: cluster.try_api(f"/v1/takes/{take_id}"),
                [new_take_id, deleted_take_id, erased_take_id],
            )
            counts[0] += new[0] == 404
            counts[1] += deleted[0] == 200
            counts[2] += erased[0] == 200 and "user-1" in str(erased[1])
            time.sleep(0.5)
        trust = cluster.get_metrics("store-2").get("cuckoo_store_trust")
        print(f"is_restarted={is_restarted}: trust {trust}, {cluster.get_node_states()}")
        return counts


def check_case(prefix, base_port):
    control, case = map_in_parallel(
        lambda arguments: count_wrong_reads(prefix, *arguments),
        [(base_port, True), (base_port + 100, False)],
    )
    figure = (
        f"{case[0]} reads of a finished take got 404, {case[1]} returned a deleted take and "
        f"{case[2]} an erased user (control: {control})"
    )
    return Verdict(not any(case), figure, not any(control))


if __name__ == "__main__":
    run_script(check_case, 24000)
