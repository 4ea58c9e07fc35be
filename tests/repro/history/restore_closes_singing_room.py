"""etcd is restored from a snapshot during a song, while the room's mixers are unavailable.

FAULT=kill (default): they crash with etcd, and start 10 s after it.
FAULT=cut: they are cut from etcd and the coordinators for that time. CASE=control: no restore.
Expected (L13, C12, C15): the room stays open, and an announced take can be read.
"""

import os
import shutil
import subprocess
import time
import tomllib

import large_testbed
from testbed import wait_until


def check_case(testbed):
    members, mixers = testbed.list_nodes("etcd"), testbed.list_nodes("mixer")
    flags = {
        name: dict(flag.split("=", 1) for flag in testbed.commands[name] if "=" in flag)
        for name in members
    }
    room_id, snapshot_path = testbed.create_room(), testbed.directory / "snapshot"
    phones = [testbed.join_phone(room_id, f"user{slot}", slot=slot) for slot in range(2)]
    take_id = f"{room_id}-{testbed.send_command(room_id, 'play')['segment']['take_number']}"
    time.sleep(8)
    node = tomllib.loads(
        (testbed.data_directory / "coordinator-0/node.toml").read_text()
    )
    subprocess.run(
        ["etcdctl", f"--endpoints={node['etcd_endpoints'][0]}", f"--cacert={node['etcd_ca_file']}",
         f"--cert={node['etcd_cert_file']}", f"--key={node['etcd_key_file']}",
         "snapshot", "save", snapshot_path], check=True, capture_output=True,
    )
    time.sleep(20)
    for name in members:
        testbed.stop_node(name)
    is_control_correct = all(phone.get_status()["connected"] for phone in phones)
    if os.environ.get("FAULT") == "cut":
        cut_id = testbed.cut_links(mixers, members + testbed.list_nodes("coordinator"))
    else:
        for name in mixers:
            testbed.stop_node(name)
    for name in members if os.environ.get("CASE") != "control" else []:
        shutil.rmtree(flags[name]["--data-dir"])
        keys = ("--name", "--data-dir", "--initial-cluster", "--initial-advertise-peer-urls")
        arguments = [f"{key}={flags[name][key]}" for key in keys]
        subprocess.run(["etcdctl", "snapshot", "restore", snapshot_path, *arguments],
                       check=True, capture_output=True)
    for name in members:
        testbed.start_node(name)

    def get_cursor():
        status, page = testbed.call_api("GET", "/v1/events")
        return status == 200 and page["cursor"]

    cursor = wait_until(get_cursor, 30, "a cursor")
    time.sleep(10)
    if os.environ.get("FAULT") == "cut":
        testbed.restore_links(cut_id)
    else:
        for name in mixers:
            testbed.start_node(name)
    time.sleep(15)
    room_status = testbed.call_api("GET", f"/v1/rooms/{room_id}")[0]
    take_status = testbed.call_api("GET", f"/v1/takes/{take_id}")[0]
    page = testbed.require_api("GET", f"/v1/events?cursor={cursor}")
    types = [event["type"] for event in page["events"]]
    print("end events:", [phone.get_end_event() for phone in phones])
    if room_status != 200:
        start_time = time.monotonic()
        take = testbed.wait_for_take(take_id, 100)
        print(f"{time.monotonic() - start_time:.0f} s later, the take is finished: {bool(take)}")
        time.sleep(15)
        take = testbed.wait_for_take(take_id)
        print("is_complete:", [p["is_complete"] for p in take["description"]["participants"]])
        print("frames:", [stem["frame_count"] for stem in take["stems"]], phones[0].get_status())
    return (
        room_status == take_status == 200,
        f"the room gets {room_status} and its take {take_status} after the events {types}",
        is_control_correct,
    )


if __name__ == "__main__":
    large_testbed.run_case(check_case, 12000, up_arguments=["--thread-seat-limit=400"])
