"""Every node is killed, and etcd is restored from a snapshot that precedes a room's four takes.

Expected: the room's next take has a higher number than those, and finishes with its singer.
"""

import json
import time

import large_testbed
from erased_user_returns_after_restore import restore_snapshot, save_snapshot
from testbed import wait_until


def record_take(testbed, room_id):
    """Returns the take's number, and the finished take."""
    testbed.send_command(room_id, "play")
    time.sleep(2)
    take_id = testbed.require_api("GET", f"/v1/rooms/{room_id}")["take_id"]
    testbed.send_command(room_id, "stop")
    return int(take_id.rpartition("-")[2]), testbed.wait_for_take(take_id)


def check_case(testbed):
    room_id, path = testbed.create_room(), testbed.directory / "snapshot"
    save_snapshot(testbed, path)
    phone = testbed.join_phone(room_id, "first-singer")
    last_number = max(record_take(testbed, room_id)[0] for _ in range(4))
    phone.process.kill()
    members = testbed.list_nodes("etcd")
    nodes = [name for name in testbed.list_nodes() if name not in members]
    for name in members + nodes:
        testbed.stop_node(name)
    for name in members:
        restore_snapshot(testbed, name, path)
    for name in members + nodes:
        testbed.start_node(name)
    wait_until(lambda: testbed.call_api("GET", f"/v1/rooms/{room_id}")[0] == 200, 30, "the room")
    testbed.join_phone(room_id, "second-singer", slot=1)
    number, take = record_take(testbed, room_id)
    has_singer = "second-singer" in json.dumps(take)
    return (
        number > last_number and has_singer,
        f"take {number} follows take {last_number}; has_singer={has_singer}",
        True,
    )


if __name__ == "__main__":
    large_testbed.run_case(check_case, 12000, up_arguments=["--thread-seat-limit=400"])
