"""Two of three indexers are cut off, and keep running. The third crashes and restarts after 1 s.

CASE=once (default): it restarts as the cut begins, and the cut lasts 140 s.
CASE=twice: it restarts 10 s and 77 s into a cut of 85 s.
CASE=none (the control): it does not restart, and the cut lasts 140 s.
Expected (C14, C16): after the cut, a cursor from before it returns every event.
"""

import os
import time

import large_testbed
from testbed import poll_until, wait_until

CASES = {"once": ([0], 140), "twice": ([10, 77], 85), "none": ([], 140), "middle": ([50], 190),
         "late": ([135], 145)}


def check_case(testbed, default_case="once", cut_peers=("coordinator-2",)):
    restart_times_s, cut_duration_s = CASES[os.environ.get("CASE", default_case)]

    def create_room():
        def try_creation():
            status, room = testbed.call_api("POST", "/v1/rooms", coordinator=2)
            return status == 201 and room["room_id"]

        return wait_until(try_creation, 30, "the admission of a room")

    def read_feed(index):
        status, page = testbed.call_api("GET", f"/v1/events?cursor={cursor}", coordinator=index)
        if status != 200:
            return status
        return "complete" if room_ids <= {event["room_id"] for event in page["events"]} else "gap"

    def has_all_rooms():
        return all(read_feed(index) == "complete" for index in range(3))

    time.sleep(55)  # The checkpoint lease from the cluster's start expires before the restarts.
    cursor = testbed.require_api("GET", "/v1/events")["cursor"]
    room_ids = {create_room()}
    is_control_correct = poll_until(has_all_rooms, 10)
    cut_id = testbed.cut_links(
        ["coordinator-0", "coordinator-1"], [*testbed.list_nodes("etcd"), *cut_peers]
    )
    cut_time = time.monotonic()
    for restart_time_s in restart_times_s:
        time.sleep(max(0, cut_time + restart_time_s - time.monotonic()))
        testbed.stop_node("coordinator-2")
        time.sleep(1)
        testbed.start_node("coordinator-2")
        room_ids.add(create_room())
    time.sleep(max(0, cut_time + cut_duration_s - time.monotonic()))
    testbed.restore_links(cut_id)
    is_correct = poll_until(has_all_rooms, 15, 0.5)
    return is_correct, f"the cursor gets {list(map(read_feed, range(3)))}", is_control_correct


if __name__ == "__main__":
    large_testbed.run_case(check_case, 12000, up_arguments=["--thread-seat-limit=400"])
