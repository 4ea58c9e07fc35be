"""The status after the etcd-lost runbook, in a cluster with a dead store and earlier failovers.

Trigger: one of three stores is down and a room has failed over; then etcd is replaced by an empty
cluster, as in docs/runbooks/etcd-lost.md.
Expected: the store stays listed as down until it returns or is retired (O8), since the runbooks
treat "every store is up" as the end of a repair; takeover_count never falls (O9).
Control: etcd is restarted with its data.
"""

import signal
import time

from deployment import Deployment, map_in_parallel, run_script, wait_until
from stage import Verdict


def read_status_after_restart(prefix, base_port, loses_data):
    """Returns store-2's state, and takeover_count before and after etcd's restart."""
    with Deployment(prefix, base_port) as cluster:
        cluster.start_cluster(mixer_count=4)
        room_id = cluster.create_room()
        cluster.join_singers(room_id, ["ann"])
        cluster.stop_node("store-2", signal.SIGKILL)

        def get_takeover_count():
            return cluster.call_api("/v1/status")["takeover_count"]

        for expected_count in (1, 2):
            primary = cluster.call_api(f"/v1/rooms/{room_id}")["primary"]
            cluster.stop_node(primary, signal.SIGKILL)
            wait_until(lambda: get_takeover_count() >= expected_count, 20, "a takeover")
            cluster.start_node(primary)
            time.sleep(4)
        wait_until(lambda: cluster.get_node_states()["store-2"] == "down", 20, "store-2 to be down")
        earlier_count = get_takeover_count()
        if loses_data:
            cluster.replace_etcd_cluster()
        else:
            cluster.stop_node("etcd-0", signal.SIGKILL)
            cluster.start_node("etcd-0")
        time.sleep(25)
        cluster.wait_for_nodes()
        print(f"loses_data={loses_data}:\n{cluster.run_cli('status')[1]}")
        return (
            cluster.get_node_states().get("store-2", "unlisted"),
            earlier_count,
            get_takeover_count(),
        )


def check_case(prefix, base_port):
    control, case = map_in_parallel(
        lambda arguments: read_status_after_restart(prefix, *arguments),
        [(base_port, False), (base_port + 100, True)],
    )

    def is_correct(state, earlier_count, later_count):
        return state == "down" and later_count >= earlier_count

    text = "the dead store is {}, takeover_count went from {} to {}"
    figure = f"{text.format(*case)} (control: {text.format(*control)})"
    return Verdict(is_correct(*case), figure, is_correct(*control))


if __name__ == "__main__":
    run_script(check_case, 21000)
