"""An indexer copies an erasure while it has detached events, and attaches them afterwards.

coordinator-0 is isolated until etcd is compacted, reaches only etcd for 8 s, and is isolated again.
A user is erased. It then reaches the others, while they lack etcd for 8 s. It reaches etcd after
the next compaction. CASE=control: the user is erased after it has reached the others.
COMPACTION=manual compacts with etcdctl instead of waiting for the indexers (3 minutes, not 5).
Expected (P8): no coordinator returns the erased user's id in past events.
"""

import json
import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import large_testbed
from testbed import poll_until, wait_until

USER_ID = "erased-user"
ROOM_COUNT = 30
EVENT_COUNT = 10_200  # More than one page of copied history.
IS_CONTROL = os.environ.get("CASE") == "control"


def check_case(testbed):
    def is_compacted(revision):
        try:
            testbed.run_etcdctl("get", "key", f"--rev={revision}")
        except subprocess.CalledProcessError:
            return True
        return False

    def get_revision():
        return testbed.run_etcdctl("get", "key")["header"]["revision"]

    def wait_for_compaction():
        time.sleep(35 if os.environ.get("COMPACTION") else 8)  # Stalled watches time out.
        revision = get_revision()
        if os.environ.get("COMPACTION") == "manual":
            time.sleep(2)
            try:
                testbed.run_etcdctl("compact", str(get_revision()))
            except json.JSONDecodeError:
                pass  # This command prints text.
        wait_until(lambda: time.sleep(2) or is_compacted(revision), 150, "a compaction")

    def read_feed(index):
        status, page = testbed.call_api("GET", f"/v1/events?cursor={cursor}", coordinator=index)
        if status != 200:
            return status
        return "present" if USER_ID in json.dumps(page) else "erased"

    def erase_user():
        reply = testbed.call_api("DELETE", f"/v1/users/{USER_ID}", coordinator=1)
        print("DELETE:", reply)
        return reply[0] == 200

    def send_commands(room_id):
        for index in range(EVENT_COUNT // ROOM_COUNT):
            path, body = f"/v1/rooms/{room_id}/commands", dict(kind="seek", frame_index=index)
            wait_until(lambda: testbed.call_api("POST", path, body)[0] == 200, 20, "a command")

    members, others = testbed.list_nodes("etcd"), ["coordinator-1", "coordinator-2"]
    cursor = testbed.require_api("GET", "/v1/events")["cursor"]
    room_id = testbed.create_room()
    testbed.join_phone(room_id, USER_ID)
    testbed.send_command(room_id, "close")
    with ThreadPoolExecutor(ROOM_COUNT) as executor:
        list(executor.map(send_commands, [testbed.create_room() for _ in range(ROOM_COUNT)]))
    was_present = read_feed(0) == "present"
    peer_cut_id = testbed.cut_links(["coordinator-0"], others)
    etcd_cut_id = testbed.cut_links(["coordinator-0"], members)
    wait_for_compaction()
    testbed.restore_links(etcd_cut_id)
    time.sleep(8)
    etcd_cut_id = testbed.cut_links(["coordinator-0"], members)
    time.sleep(5)
    is_erased = not IS_CONTROL and erase_user()
    outage_id = testbed.cut_links(others, members)
    time.sleep(3)
    testbed.restore_links(peer_cut_id)
    time.sleep(5)
    testbed.restore_links(outage_id)
    time.sleep(10)
    is_erased = erase_user() if IS_CONTROL else is_erased
    wait_for_compaction()
    testbed.restore_links(etcd_cut_id)
    poll_until(lambda: read_feed(0) in ("present", "erased"), 30, 0.5)
    time.sleep(10)
    answers = list(map(read_feed, range(3)))
    erase_user()
    print("after a second erasure:", list(map(read_feed, range(3))))
    return (
        "present" not in answers,
        f"the user id in each coordinator's events: {answers}",
        was_present and is_erased,
    )


if __name__ == "__main__":
    large_testbed.run_case(check_case, 12000, up_arguments=["--thread-seat-limit=400"])
