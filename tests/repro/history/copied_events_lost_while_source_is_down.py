"""Two of three indexers are cut from etcd only. The third compacts, and is killed after 135 s.

CASE=down (default): the cut ends 3 s after the kill, and the third starts 5 s after that.
CASE=unregistered: the third is in a restart as the cut begins. After the kill it starts at once.
    This case is open under LOSS-27, and fails if the third is up within the cut's first second.
CASE=control: after the kill it starts at once, before the cut ends.
Expected (C14, C16): a cursor from before the cut returns every event.
"""

import os
import signal
import time

import large_testbed
from testbed import poll_until, wait_until

CASE = os.environ.get("CASE", "down")
THIRD = "coordinator-2"


def check_case(testbed):
    def try_creation():
        status, room = testbed.call_api("POST", "/v1/rooms", coordinator=2)
        return status == 201 and room["room_id"]

    def read_feed(index):
        status, page = testbed.call_api("GET", f"/v1/events?cursor={cursor}", coordinator=index)
        if status != 200:
            return status
        return "complete" if room_ids <= {event["room_id"] for event in page["events"]} else "gap"

    def has_all_rooms():
        return all(read_feed(index) == "complete" for index in range(3))

    cursor = testbed.require_api("GET", "/v1/events")["cursor"]
    room_ids = {wait_until(try_creation, 30, "a room")}
    is_control_correct = poll_until(has_all_rooms, 10)
    if CASE == "unregistered":
        testbed.stop_node(THIRD, signal.SIGTERM)
        wait_until(lambda: THIRD not in testbed.list_registered_coordinators(), 20, "its lease")
        time.sleep(1)
    cut_id = testbed.cut_links(["coordinator-0", "coordinator-1"], testbed.list_nodes("etcd"))
    if CASE == "unregistered":
        testbed.start_node(THIRD)
    time.sleep(130)
    room_ids.add(wait_until(try_creation, 30, "a room"))
    time.sleep(5)
    testbed.stop_node(THIRD)
    if CASE != "down":
        testbed.start_node(THIRD)
        time.sleep(7)
    time.sleep(3)
    testbed.restore_links(cut_id)
    if CASE == "down":
        time.sleep(5)
        testbed.start_node(THIRD)
    is_correct = poll_until(has_all_rooms, 20, 0.5)
    return is_correct, f"the cursor gets {list(map(read_feed, range(3)))}", is_control_correct


if __name__ == "__main__":
    large_testbed.run_case(check_case, 12000, up_arguments=["--thread-seat-limit=400"])
