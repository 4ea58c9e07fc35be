"""All coordinators and etcd are down, and then both standbys of a room crash.

Expected (L10): the room keeps saving. Control: the time before the standbys crash.
"""

import time

from testbed import run_case


def check_case(testbed):
    room_id = testbed.create_room()
    singer = testbed.join_phone(room_id, "ann")
    testbed.send_command(room_id, "play")
    standbys = testbed.require_api("GET", f"/v1/rooms/{room_id}")["standbys"]
    counts = []
    for names in (testbed.list_nodes("etcd") + testbed.list_nodes("coordinator"), standbys):
        for name in names:
            testbed.stop_node(name)
        time.sleep(3)
        initial_count = singer.get_status()["saved"]
        time.sleep(4)
        counts.append(singer.get_status()["saved"] - initial_count)
    figure = f"{counts[1]} frames were saved in 4 s (control: {counts[0]})"
    return counts[1] > 100, figure, counts[0] > 100


if __name__ == "__main__":
    run_case(check_case, 10000, up_arguments=["--thread-seat-limit=400"])
