"""Two of five stores move to new machines under their ids, and their new port is not open yet.

Each is stopped in turn, and the others take over its groups. Both then start with an empty data_dir
and a new address, within lost_timeout_s.
Trigger: their `advertise` names a closed port, which has the effect of an inbound firewall.
Expected (S10, S11, L15; the fix of HANG-10): stores that nobody can reach get no groups, so every
take is readable and new rooms are admitted.
Control: the new addresses are reachable.
"""

import shutil
import time

from deployment import Deployment, map_in_parallel, poll_until, run_script, wait_until
from stage import Verdict

TAKE_COUNT = 10
MOVED_STORE_INDEXES = (3, 4)
RECOVERY_TIMEOUT_S = 45


def move_stores(prefix, base_port, are_reachable):
    """Returns the count of unreadable takes, and the HTTP status of a request for a room."""
    with Deployment(prefix, base_port) as cluster:
        hashes = cluster.start_cluster(store_count=5).record_takes(TAKE_COUNT)

        def have_groups_moved():
            nodes = cluster.call_api("/v1/status")["nodes"]
            running = [node for node in nodes if node["id"] in cluster.list_node_ids("store")]
            return all(node["state"] == "up" for node in running) and 3 * 256 == sum(
                node["usage"]["group_count"] for node in running
            )

        for index in MOVED_STORE_INDEXES:
            cluster.stop_node(f"store-{index}")
            wait_until(have_groups_moved, 60, "the groups to move")
        for index in MOVED_STORE_INDEXES:
            shutil.rmtree(cluster.get_data_directory(f"store-{index}"))
            port = base_port + 90 + index
            cluster.settings[f"store-{index}"] = {
                "listen": f"127.0.0.1:{port}",
                "advertise": f"127.0.0.1:{port if are_reachable else port + 5}",
            }
            cluster.start_node(f"store-{index}")
        time.sleep(25)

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
        lambda arguments: move_stores(prefix, *arguments),
        [(base_port, True), (base_port + 100, False)],
    )
    figure = (
        f"{case[0]} of {TAKE_COUNT} takes are unreadable and a new room gets {case[1]}, after up "
        f"to {25 + RECOVERY_TIMEOUT_S} s (control: {control[0]}, {control[1]})"
    )
    return Verdict(case == (0, 201), figure, control == (0, 201))


if __name__ == "__main__":
    run_script(check_case, 20400)
