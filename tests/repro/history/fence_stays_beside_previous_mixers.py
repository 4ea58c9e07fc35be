"""In a rolling upgrade, etcd is down, and an upgraded primary is cut from its standbys for 0.7 s.

Trigger: both standbys still run f00763d (CUCKOO_CLIENT_PREFIX).
Expected (L10, O19): saving resumes 3 s after the cut. Control: all three mixers are upgraded.
"""

import os
import signal
import time

from testbed import run_case, wait_until

PRIMARY, STANDBYS = "mixer-0", ["mixer-1", "mixer-2"]


def count_saved_frames(testbed, user_id):
    """Returns the number of frames that are saved from 6 s to 16 s after the cut."""
    room_id = testbed.create_room()
    while testbed.require_api("GET", f"/v1/rooms/{room_id}")["primary"] != PRIMARY:
        room_id = testbed.create_room()
    singer = testbed.join_phone(room_id, user_id)
    testbed.send_command(room_id, "play")
    time.sleep(2)
    for name in testbed.list_nodes("etcd"):
        testbed.stop_node(name)
    time.sleep(3)
    cut_id = testbed.cut_links([PRIMARY], STANDBYS)
    time.sleep(0.7)
    testbed.restore_links(cut_id)
    time.sleep(6)
    initial_count = singer.get_status()["saved"]
    time.sleep(10)
    count = singer.get_status()["saved"] - initial_count
    for name in testbed.list_nodes("etcd"):
        testbed.start_node(name)
    wait_until(testbed.is_healthy, 60, "every node to be up")
    singer.send_line("leave_room")
    return count


def check_case(testbed):
    control_count = count_saved_frames(testbed, "ann")
    for name in STANDBYS:
        testbed.stop_node(name, signal.SIGTERM)
        testbed.commands[name][0] = os.environ["CUCKOO_CLIENT_PREFIX"] + "/bin/cuckoo"
        testbed.start_node(name)
        wait_until(testbed.is_healthy, 60, "every node to be up")
    time.sleep(3)
    count = count_saved_frames(testbed, "bob")
    figure = f"{count} frames were saved from 6 s to 16 s after the cut (control: {control_count})"
    return count > 400, figure, control_count > 400


if __name__ == "__main__":
    run_case(check_case, 10000, up_arguments=["--thread-seat-limit=400"])
