"""Two stores are added to a healthy cluster before their `listen` port is open to the other nodes.

Trigger: their `advertise` names a closed port, which has the effect of an inbound firewall. They
can reach etcd and their peers. The three earlier stores keep running, and hold every take.
Expected (S11, S24, L15): stores that nobody can reach become absent, and the cluster goes on with
the other three: every take is readable and new rooms are admitted.
Control: the two stores are reachable.
"""

import time

from deployment import Deployment, map_in_parallel, poll_until, run_script
from stage import Verdict

TAKE_COUNT = 10
NEW_STORE_INDEXES = (3, 4)
RECOVERY_TIMEOUT_S = 60


def add_stores(prefix, base_port, are_reachable):
    """Returns the count of unreadable takes, and the HTTP status of a request for a room."""
    settings = {
        f"store-{i}": {"advertise": f"127.0.0.1:{base_port + 95 + i}"} for i in NEW_STORE_INDEXES
    }
    with Deployment(prefix, base_port, settings={} if are_reachable else settings) as cluster:
        hashes = cluster.start_cluster().record_takes(TAKE_COUNT)
        for node_id in settings:
            cluster.start_node(node_id)
        time.sleep(15)

        def get_outcome():
            results = map_in_parallel(cluster.hash_take, list(hashes))
            failure_count = sum(
                result != expected for result, expected in zip(results, hashes.values())
            )
            return failure_count, cluster.try_api("/v1/rooms", {"seat_count": 2})[0]

        poll_until(lambda: get_outcome() == (0, 201), RECOVERY_TIMEOUT_S, 1)
        print(f"are_reachable={are_reachable}:\n{cluster.run_cli('status')[1]}")
        return get_outcome()


def check_case(prefix, base_port):
    control, case = map_in_parallel(
        lambda arguments: add_stores(prefix, *arguments),
        [(base_port, True), (base_port + 100, False)],
    )
    figure = (
        f"{case[0]} of {TAKE_COUNT} takes are unreadable and a new room gets {case[1]}, after up "
        "to "
        f"{15 + RECOVERY_TIMEOUT_S} s (control: {control[0]}, {control[1]})"
    )
    return Verdict(case == (0, 201), figure, control == (0, 201))


if __name__ == "__main__":
    run_script(check_case, 20400)
