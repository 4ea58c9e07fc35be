"""Two coordinators restart, 0.5 s apart, while the third is paused for 16 s.

Control: the same restarts without the pause.

Right (C16): the three indexers were never lost at once, so an earlier cursor gets 200 or 503, and
never 409, which tells the backend to discard it.
"""

import signal
import time

import large_testbed


def collect_statuses(testbed, is_paused):
    path = f"/v1/events?cursor={testbed.require_api('GET', '/v1/events')['cursor']}"
    testbed.create_room()
    time.sleep(2)
    *names, source = testbed.list_nodes("coordinator")
    start_time = time.monotonic()
    if is_paused:
        testbed.nodes[source].send_signal(signal.SIGSTOP)
    for name in names:
        testbed.stop_node(name, signal.SIGTERM)
    for name in names:
        testbed.start_node(name)
        time.sleep(0.5)
    statuses, previous_states = set(), None
    while (elapsed_s := time.monotonic() - start_time) < (22 if is_paused else 5):
        if elapsed_s > 16:
            testbed.nodes[source].send_signal(signal.SIGCONT)
        states = [
            (testbed.is_ready(name), testbed.call_api("GET", path, coordinator=index)[0])
            for index, name in enumerate(names)
        ]
        if states != previous_states:
            print(f"is_paused {is_paused}, {elapsed_s:.1f} s: (is_ready, status) {states}")
        previous_states = states
        statuses.update(status for _, status in states)
        time.sleep(0.1)
    return sorted(statuses), [status for _, status in states]


def check_case(testbed):
    control_statuses, control_last_statuses = collect_statuses(testbed, False)
    statuses, last_statuses = collect_statuses(testbed, True)
    return (
        409 not in statuses and last_statuses == [200, 200],
        f"the cursor got the statuses {statuses}, and at the end {last_statuses}",
        409 not in control_statuses and control_last_statuses == [200, 200],
    )


if __name__ == "__main__":
    large_testbed.run_case(check_case, 11400)
