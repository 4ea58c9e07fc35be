"""All three coordinators are cut from etcd for CUT_S seconds, at up to 800 commands a second.

Right (C16): afterwards an old cursor is valid. No indexer is lost, and the feed is not full.
Control: a cut of 5 s.
"""

import collections
import os
import random
import threading
import time

import large_testbed

CUT_S = int(os.environ.get("CUT_S", 325))
ROOM_COUNT = 1600
THREAD_COUNT = 100
COMMAND_INTERVAL_S = 0.125
RECOVERY_TIMEOUT_S = 135


def check_case(testbed):
    room_ids, statuses = [], []

    def send_commands():
        own_ids = [testbed.create_room(seat_count=2) for _ in range(ROOM_COUNT // THREAD_COUNT)]
        room_ids.extend(own_ids)
        while True:
            for room_id in own_ids:
                start_time = time.monotonic()
                path = f"/v1/rooms/{room_id}/commands"
                status, _ = testbed.call_api("POST", path, {"kind": "seek", "frame_index": 1})
                duration_s = time.monotonic() - start_time
                statuses.append("slow" if status == 200 and duration_s > 1 else status)
                time.sleep(max(0, random.uniform(0.5, 1.5) * COMMAND_INTERVAL_S - duration_s))

    def get_statuses(path):
        return [testbed.call_api("GET", path, coordinator=index)[0] for index in range(3)]

    def run_cut(duration_s):
        path = f"/v1/events?limit=1&cursor={testbed.require_api('GET', '/v1/events')['cursor']}"
        cut_id = testbed.cut_links(testbed.list_nodes("coordinator"), testbed.list_nodes("etcd"))
        time.sleep(duration_s)
        revision = testbed.run_etcdctl("get", "probe")["header"]["revision"]
        print(f"cut of {duration_s} s: revision {revision}, {collections.Counter(statuses)}")
        statuses.clear()
        testbed.restore_links(cut_id)
        start_time = time.monotonic()
        while time.monotonic() < start_time + RECOVERY_TIMEOUT_S:
            time.sleep(2)
            lists = get_statuses("/v1/rooms?limit=1")
            creation = testbed.call_api("POST", "/v1/rooms", {})[0]
            elapsed_s = round(time.monotonic() - start_time)
            print(f"{elapsed_s} s: lists {lists}, room {creation}, {collections.Counter(statuses)}")
            if lists == [200] * 3:
                break
        time.sleep(3)
        return get_statuses(path), elapsed_s

    for _ in range(THREAD_COUNT):
        threading.Thread(target=send_commands, daemon=True).start()
    large_testbed.wait_until(lambda: len(room_ids) == ROOM_COUNT, 60, "the rooms")
    control, _ = run_cut(5)
    case, elapsed_s = run_cut(CUT_S)
    return case == [200] * 3, f"the cursor gets {case} after {elapsed_s} s", control == [200] * 3


if __name__ == "__main__":
    large_testbed.run_case(check_case, 12000, mixers=9, up_arguments=["--thread-seat-limit=4000"])
