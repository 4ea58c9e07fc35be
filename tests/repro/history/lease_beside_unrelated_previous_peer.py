"""A partition of 4 s cuts a standby, two stores and a singer from the rest. The singer is muted.

The standby's links to the other mixers return 8 s before all others. The room's three mixers are
upgraded. Trigger: a fourth mixer runs f00763d (CUCKOO_CLIENT_PREFIX). Control: it is upgraded.
Expected (C9, O19): the take has at most 1 s (SEC-7) from after the mute.
"""

import os
import signal
import time

from testbed import run_case, wait_until

CUT_STANDBY, OTHER_MIXER = "mixer-0", "mixer-3"
ROOM_COUNT = 3
CUT_S = 4
MAX_FRAME_COUNT = 50


def start_take(testbed, user_id):
    while True:
        room_id = testbed.create_room()
        room = testbed.require_api("GET", f"/v1/rooms/{room_id}")
        if {room["primary"], *room["standbys"]} == {"mixer-0", "mixer-1", "mixer-2"}:
            if room["primary"] != CUT_STANDBY:
                break
    phone = testbed.join_phone(room_id, user_id)
    return room_id, f"{room_id}-{testbed.send_command(room_id, 'play')['sequence']}", phone


def count_muted_frames(testbed, name):
    wait_until(testbed.is_healthy, 90, "every node to be up")
    rooms = [start_take(testbed, f"{name}-{index}") for index in range(ROOM_COUNT)]
    room_ids, take_ids, phones = zip(*rooms)
    time.sleep(3)
    peers = [node for node in testbed.list_nodes("mixer") if node != CUT_STANDBY]
    minority = ["store-1", "store-2", *(phone.device for phone in phones)]
    majority = ["store-0", "etcd-0", "coordinator-0"]
    cut_id = testbed.cut_links([CUT_STANDBY, *minority], [*peers, *majority])
    end_time = time.monotonic() + CUT_S
    long_cut_ids = [
        testbed.cut_links([CUT_STANDBY, *minority], majority),
        testbed.cut_links(minority, peers),
    ]
    time.sleep(0.8)
    mutes = [
        testbed.send_command(room_id, "set_muted", user_id=phone.user_id, flag=True)
        for room_id, phone in zip(room_ids, phones)
    ]
    print("primaries:", [testbed.require_api("GET", f"/v1/rooms/{i}")["primary"] for i in room_ids])
    time.sleep(max(0, end_time - time.monotonic()))
    testbed.restore_links(cut_id)
    time.sleep(8)
    for cut_id in long_cut_ids:
        testbed.restore_links(cut_id)
    time.sleep(8)
    for room_id in room_ids:
        testbed.send_command(room_id, "stop")
    counts = []
    for take_id, mute in zip(take_ids, mutes):
        take = testbed.wait_for_take(take_id)
        mute_index = mute["tick"] - take["description"]["segments"][0]["start_tick"]
        indexes = [
            run["first_frame_index"] + offset
            for run in take["stems"][0]["ranges"]
            for offset in range(run["frame_count"])
        ]
        counts.append(sum(index > mute_index for index in indexes))
    for phone in phones:
        phone.process.kill()
    return counts


def check_case(testbed):
    control_counts = count_muted_frames(testbed, "ann")
    testbed.stop_node(OTHER_MIXER, signal.SIGTERM)
    testbed.commands[OTHER_MIXER][0] = os.environ["CUCKOO_CLIENT_PREFIX"] + "/bin/cuckoo"
    testbed.start_node(OTHER_MIXER)
    time.sleep(5)
    counts = count_muted_frames(testbed, "bob")
    figure = f"{counts} frames from after the mute are stored (control: {control_counts})"
    return max(counts) <= MAX_FRAME_COUNT, figure, max(control_counts) <= MAX_FRAME_COUNT


if __name__ == "__main__":
    run_case(check_case, 10000, mixers=4, coordinators=1, up_arguments=["--thread-seat-limit=400"])
