"""A partition cuts an upgraded primary, the three stores and a singer from the other nodes.

The singer joins from a second device on the other side.
Trigger: the standbys still run f00763d (CUCKOO_CLIENT_PREFIX). Control: they are upgraded.
Expected (B2, B3, O19): every frame that either device counts as saved is in the take.
"""

import os
import signal
import time

from testbed import run_case, wait_until

PRIMARY, STANDBYS = "mixer-0", ["mixer-1", "mixer-2"]


def count_lost_frames(testbed, user_id):
    wait_until(testbed.is_healthy, 90, "every node to be up")
    room_id = testbed.create_room()
    while testbed.require_api("GET", f"/v1/rooms/{room_id}")["primary"] != PRIMARY:
        room_id = testbed.create_room()
    first = testbed.join_phone(room_id, user_id)
    friend = testbed.join_phone(room_id, f"{user_id}-friend", slot=1)
    take_id = f"{room_id}-{testbed.send_command(room_id, 'play')['sequence']}"
    time.sleep(3)
    tablet = f"{user_id}-tablet"
    cut_id = testbed.cut_links(
        [first.device, PRIMARY, *testbed.list_nodes("store")],
        [*testbed.list_nodes(), friend.device, tablet],
    )
    time.sleep(4)
    second = testbed.start_phone(user_id, testbed.create_ticket(room_id, user_id), 2, tablet)
    time.sleep(10)
    testbed.restore_links(cut_id)
    time.sleep(8)
    testbed.send_command(room_id, "stop")
    testbed.wait_for_take(take_id)
    time.sleep(5)
    saved_counts = [phone.get_status().get("saved", 0) for phone in (first, second)]
    for phone in (first, second, friend):
        phone.process.kill()
    time.sleep(10)
    stem = testbed.wait_for_take(take_id)["stems"][0]
    print(f"{user_id}: saved {saved_counts}, stem {stem}")
    return max(0, sum(saved_counts) - stem["frame_count"])


def check_case(testbed):
    control_count = count_lost_frames(testbed, "ann")
    for name in STANDBYS:
        testbed.stop_node(name, signal.SIGTERM)
        testbed.commands[name][0] = os.environ["CUCKOO_CLIENT_PREFIX"] + "/bin/cuckoo"
        testbed.start_node(name)
        wait_until(testbed.is_healthy, 60, "every node to be up")
    time.sleep(3)
    count = count_lost_frames(testbed, "bob")
    figure = f"{count} saved frames are not in the take (control: {control_count})"
    return count == 0, figure, control_count == 0


if __name__ == "__main__":
    run_case(check_case, 10000, coordinators=1, up_arguments=["--thread-seat-limit=400"])
