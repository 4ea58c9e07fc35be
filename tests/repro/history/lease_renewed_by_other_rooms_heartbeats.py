"""A partition of 3.5 s cuts an upgraded primary of five rooms, and a singer of each, from the rest.

Three singers join from second devices on the other side. The primary's links to etcd and the
coordinator, and the five devices' to those and its peers, return 6 s after the rest.
Trigger: the other mixers still run f00763d (CUCKOO_CLIENT_PREFIX). Control: they are upgraded.
Expected (B2, B3, O19): every frame that either device counts as saved is in the take.
"""

import os
import signal
import time

from testbed import run_case, wait_until

PRIMARY, PEERS = "mixer-0", ["mixer-1", "mixer-2", "mixer-3"]
CUT_S = 3.5


def create_room_on_primary(testbed):
    room_id = testbed.create_room()
    while testbed.require_api("GET", f"/v1/rooms/{room_id}")["primary"] != PRIMARY:
        room_id = testbed.create_room()
    return room_id


def count_lost_frames(testbed, name):
    wait_until(testbed.is_healthy, 90, "every node to be up")
    for index in range(2):
        testbed.join_phone(create_room_on_primary(testbed), f"{name}-solo-{index}")
    room_ids = [create_room_on_primary(testbed) for _ in range(3)]
    singers, friends = (
        [testbed.join_phone(room_id, f"user-{slot}-{room_id}", slot=slot) for room_id in room_ids]
        for slot in (0, 1)
    )
    plays = [testbed.send_command(room_id, "play") for room_id in room_ids]
    take_ids = [f"{room_id}-{play['sequence']}" for room_id, play in zip(room_ids, plays)]
    time.sleep(3)
    devices = [phone.device for phone in singers]
    tablet_devices = [f"{device}-tablet" for device in devices]
    minority = [*devices, f"{name}-solo-0", f"{name}-solo-1", PRIMARY]
    majority = [*PEERS, *testbed.list_nodes("store"), *tablet_devices]
    long_cut_ids = [testbed.cut_links(minority[:-1], PEERS)]
    cut_id = testbed.cut_links(minority, majority + [phone.device for phone in friends])
    long_cut_ids.append(testbed.cut_links(minority, ["etcd-0", "coordinator-0"]))
    time.sleep(0.4)
    tablets = [
        testbed.start_phone(phone.user_id, testbed.create_ticket(room_id, phone.user_id), 2, device)
        for room_id, phone, device in zip(room_ids, singers, tablet_devices)
    ]
    time.sleep(CUT_S - 0.4)
    rooms = [testbed.require_api("GET", f"/v1/rooms/{room_id}") for room_id in room_ids]
    testbed.restore_links(cut_id)
    print("placements:", [(room["primary"], room.get("standbys")) for room in rooms])
    time.sleep(6)
    for cut_id in long_cut_ids:
        testbed.restore_links(cut_id)
    time.sleep(5)
    for room_id in room_ids:
        testbed.send_command(room_id, "stop")
    for take_id in take_ids:
        testbed.wait_for_take(take_id)
    time.sleep(3)
    saved_counts = [
        sum(phone.get_status().get("saved", 0) for phone in phones)
        for phones in zip(singers, tablets)
    ]
    for phone in singers + friends + tablets:
        phone.process.kill()
    time.sleep(8)
    stored_counts = [
        testbed.wait_for_take(take_id)["stems"][0]["frame_count"] for take_id in take_ids
    ]
    print(f"{name}: saved {saved_counts}, stored {stored_counts}")
    return sum(max(0, saved - stored) for saved, stored in zip(saved_counts, stored_counts))


def check_case(testbed):
    control_count = count_lost_frames(testbed, "ann")
    for name in PEERS:
        testbed.stop_node(name, signal.SIGTERM)
        testbed.commands[name][0] = os.environ["CUCKOO_CLIENT_PREFIX"] + "/bin/cuckoo"
        testbed.start_node(name)
        wait_until(testbed.is_healthy, 60, "every node to be up")
    time.sleep(3)
    count = count_lost_frames(testbed, "bob")
    figure = f"{count} saved frames are not in the take (control: {control_count})"
    return count == 0, figure, control_count == 0


if __name__ == "__main__":
    run_case(check_case, 10000, mixers=4, coordinators=1, up_arguments=["--thread-seat-limit=400"])
