"""The three indexers are cut off for 150 s, while a fourth coordinator serves and compacts etcd.

Expected (C14, C16): afterwards an earlier cursor returns every event on every coordinator.
Control: the same read before the cut.
"""

import time

import large_testbed
from testbed import poll_until, wait_until

COORDINATOR_COUNT = 4


def read_room_ids(testbed, cursor):
    """Returns, for each coordinator, the ids of the created rooms, or the HTTP status."""
    results = []
    for index in range(COORDINATOR_COUNT):
        status, page = testbed.call_api("GET", f"/v1/events?cursor={cursor}", coordinator=index)
        results.append(
            [event["room_id"] for event in page["events"] if event["type"] == "room_created"]
            if status == 200
            else status
        )
    return results


def check_case(testbed):
    *indexers, successor = testbed.list_registered_coordinators()

    def create_room():
        def try_creation():
            status, room = testbed.call_api("POST", "/v1/rooms", coordinator=int(successor[-1]))
            return status == 201 and room["room_id"]

        return wait_until(try_creation, 30, "the admission of a room")

    def has_all_rooms():
        results = read_room_ids(testbed, cursor)
        is_equal = results == results[:1] * COORDINATOR_COUNT and isinstance(results[0], list)
        return is_equal and [room_id for room_id in results[0] if room_id in room_ids] == room_ids

    cursor = testbed.require_api("GET", "/v1/events")["cursor"]
    room_ids = [create_room()]
    time.sleep(45)  # Longer than the history that a successor replays.
    is_control_correct = poll_until(has_all_rooms, 10)
    cut_id = testbed.cut_links(indexers, [*testbed.list_nodes("etcd"), successor])
    for _ in range(3):
        room_ids.append(create_room())
        time.sleep(50)
    testbed.restore_links(cut_id)
    is_correct = poll_until(has_all_rooms, 40, 0.5)
    return is_correct, f"the cursor gets {read_room_ids(testbed, cursor)}", is_control_correct


if __name__ == "__main__":
    large_testbed.run_case(
        check_case, 12000, coordinators=COORDINATOR_COUNT, up_arguments=["--thread-seat-limit=400"]
    )
