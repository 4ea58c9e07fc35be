"""Two of six mixers of a full cluster, which its reserve covers, are cut off from etcd.

Right (L12, L17, C2): 15 s later every room accepts a command. Control: the same in
a cluster that is half full.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import large_testbed
from testbed import wait_until

SEAT_LIMIT = 240
ROOM_SEATS = 4


def list_rooms(testbed):
    return testbed.require_api("GET", "/v1/rooms?limit=1000")["rooms"]


def count_failed_commands(testbed, fill_fraction):
    capacity = testbed.require_api("GET", "/v1/status")["seat_capacity"]
    for _ in range(int(capacity * fill_fraction) // ROOM_SEATS):
        testbed.call_api("POST", "/v1/rooms", {"seat_count": ROOM_SEATS})
        time.sleep(0.01)
    time.sleep(2)
    cut_mixers = testbed.list_nodes("mixer")[:2]
    cut_id = testbed.cut_links(cut_mixers, testbed.list_nodes("etcd"))
    time.sleep(15)

    def send_seek(room):
        path = f"/v1/rooms/{room['room_id']}/commands"
        return testbed.call_api("POST", path, {"kind": "seek", "frame_index": 1})[0]

    with ThreadPoolExecutor(20) as executor:
        statuses = list(executor.map(send_seek, list_rooms(testbed)))
    nodes = testbed.require_api("GET", "/v1/status")["nodes"]
    seats = [n.get("load", {}).get("reserved_seats") for n in nodes if n["role"] == "mixer"]
    failure_count = len(statuses) - statuses.count(200)
    print(f"{len(statuses)} rooms: {failure_count} commands failed; reserved seats {seats}")
    testbed.restore_links(cut_id)
    time.sleep(5)
    for room in list_rooms(testbed):
        testbed.send_command(room["room_id"], "close")
    wait_until(lambda: not list_rooms(testbed) and testbed.is_healthy(), 30, "an empty cluster")
    return failure_count


def check_case(testbed):
    time.sleep(4)
    control_count = count_failed_commands(testbed, 0.5)
    failure_count = count_failed_commands(testbed, 1)
    return (
        failure_count == 0,
        f"{failure_count} rooms accept no command; {control_count} in the control",
        control_count == 0,
    )


if __name__ == "__main__":
    large_testbed.run_case(
        check_case, 12000, mixers=6, up_arguments=[f"--thread-seat-limit={SEAT_LIMIT}"]
    )
