"""All three coordinators keep running, but cannot reach etcd for a little over two minutes.

Trigger: the cut outlasts etcd's compaction, although no event occurs during it.
Expected (C16): no indexer was lost and etcd kept its data, so a stored cursor stays valid.
Control: a cut of 20 s.
"""

import time

from testbed import poll_until, run_case


def read_feed_after_cut(testbed, duration_s):
    """Returns each coordinator's HTTP status for a cursor from before the cut."""
    cursor = testbed.require_api("GET", "/v1/events")["cursor"]
    testbed.send_command(testbed.create_room(), "close")
    time.sleep(3)
    cut_id = testbed.cut_links(testbed.list_nodes("coordinator"), testbed.list_nodes("etcd"))
    time.sleep(duration_s)
    testbed.restore_links(cut_id)

    def list_final_statuses():
        path = f"/v1/events?cursor={cursor}"
        statuses = [testbed.call_api("GET", path, coordinator=index)[0] for index in range(3)]
        return 503 not in statuses and statuses

    time.sleep(5)
    return poll_until(list_final_statuses, 40, 0.5)


def check_case(testbed):
    control = read_feed_after_cut(testbed, 20)
    case = read_feed_after_cut(testbed, 135)
    figure = f"the cursor gets {case} after a cut of 135 s (control: {control})"
    return case == [200] * 3, figure, control == [200] * 3


if __name__ == "__main__":
    run_case(check_case, 10000, up_arguments=["--thread-seat-limit=120"])
