"""Six coordinators restart one at a time, oldest first, each once the last one's /readyz is 200.

A restarted indexer registers last, so it is no indexer any more and has nothing to copy. Another
coordinator succeeds it, which its /readyz does not show. Control: 3 s more between restarts.

Right (C16, O19): an earlier cursor returns the same events on every coordinator.
"""

import signal
import time

import large_testbed
from testbed import poll_until

COORDINATOR_COUNT = 6
RESTART_ROUND_COUNT = 3


def count_wrong_reads(testbed, pause_s):
    path = f"/v1/events?cursor={testbed.require_api('GET', '/v1/events')['cursor']}"
    testbed.send_command(testbed.create_room(), "close")
    time.sleep(2)
    expected_events = testbed.require_api("GET", path)["events"]
    for name in testbed.list_registered_coordinators():
        testbed.stop_node(name, signal.SIGTERM)
        testbed.start_node(name)
        if not poll_until(lambda: testbed.is_ready(name), 30, 0.01):
            raise TimeoutError(f"{name} is not ready after 30 s")
        time.sleep(pause_s)
    time.sleep(4)
    reads = [testbed.call_api("GET", path, coordinator=index) for index in range(COORDINATOR_COUNT)]
    print(f"pause of {pause_s} s: {[status for status, _ in reads]}")
    return sum(status != 200 or page["events"] != expected_events for status, page in reads)


def check_case(testbed):
    control_count = count_wrong_reads(testbed, 3)
    count = sum(count_wrong_reads(testbed, 0) for _ in range(RESTART_ROUND_COUNT))
    return (
        count == 0,
        f"{count} of {RESTART_ROUND_COUNT * COORDINATOR_COUNT} reads lost events",
        control_count == 0,
    )


if __name__ == "__main__":
    large_testbed.run_case(check_case, 12000, coordinators=COORDINATOR_COUNT)
