"""After a takeover, a coordinator restarts, once plainly and once while it is cut from etcd.

Right (O9): no status has a lower takeover_count than before. Control: statuses before the restart.
"""

import time

import large_testbed
from testbed import wait_until


def collect_counts(testbed, duration_s):
    """Returns the set of (takeover_count, is_stale) in the statuses of coordinator 0."""
    counts, end_time = set(), time.monotonic() + duration_s
    while time.monotonic() < end_time:
        status, body = testbed.call_api("GET", "/v1/status", coordinator=0)
        if status == 200:
            counts.add((body["takeover_count"], body["is_stale"]))
        time.sleep(0.002)
    return counts


def check_case(testbed):
    room_id = testbed.create_room()
    testbed.join_phone(room_id, "ana")
    testbed.send_command(room_id, "play")
    time.sleep(1)
    testbed.stop_node(testbed.require_api("GET", f"/v1/rooms/{room_id}")["primary"])
    wait_until(lambda: min(collect_counts(testbed, 0.2))[0] > 0, 20, "the takeover")
    control_counts, results = collect_counts(testbed, 1), []
    for cut_names in ([], testbed.list_nodes("etcd")):
        testbed.stop_node("coordinator-0")
        testbed.cut_links(["coordinator-0"], cut_names)
        testbed.start_node("coordinator-0")
        results.append(sorted(collect_counts(testbed, 4)))
    return (
        all(count > 0 for result in results for count, _ in result),
        f"(takeover_count, is_stale) was {sorted(control_counts)}, {results[0]} after a restart, "
        f"and {results[1]} after one without etcd",
        min(control_counts)[0] > 0,
    )


if __name__ == "__main__":
    large_testbed.run_case(check_case, 12000, mixers=4)
