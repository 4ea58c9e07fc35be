"""A user is erased after a restore of etcd, from a snapshot that is older than the user's join.

MODE=lost (default): the mixers crash with etcd, and start after the erasure.
MODE=running: the mixers keep running. CASE=control: the user joins before the snapshot.
RESTART=1: the coordinator that gets the erasure restarts after the restore.
Expected: after an erasure with is_complete, no room or take shows the user's id.
"""

import json
import os
import shutil
import subprocess
import time
import tomllib

import large_testbed
from testbed import poll_until, wait_until

USER_ID = "erased-alice"


def save_snapshot(testbed, path):
    node = tomllib.loads((testbed.data_directory / "coordinator-0/node.toml").read_text())
    subprocess.run(
        ["etcdctl", f"--endpoints={node['etcd_endpoints'][0]}", f"--cacert={node['etcd_ca_file']}",
         f"--cert={node['etcd_cert_file']}", f"--key={node['etcd_key_file']}",
         "snapshot", "save", path], check=True, capture_output=True,
    )


def restore_snapshot(testbed, name, path):
    flags = dict(flag.split("=", 1) for flag in testbed.commands[name] if "=" in flag)
    shutil.rmtree(flags["--data-dir"])
    keys = ("--name", "--data-dir", "--initial-cluster", "--initial-advertise-peer-urls")
    arguments = [f"{key}={flags[key]}" for key in keys]
    subprocess.run(["etcdctl", "snapshot", "restore", path, *arguments],
                   check=True, capture_output=True)


def check_case(testbed):
    def erase_user():
        status, body = testbed.call_api("DELETE", f"/v1/users/{USER_ID}", coordinator=0)
        print("erasure:", status, body)
        return status == 200 and body["is_complete"]

    members = testbed.list_nodes("etcd")
    mixers = [] if os.environ.get("MODE") == "running" else testbed.list_nodes("mixer")
    room_id, path = testbed.create_room(), testbed.directory / "snapshot"
    testbed.join_phone(room_id, "bob")
    save_snapshot(testbed, path)
    phone = testbed.join_phone(room_id, USER_ID, slot=1)
    if os.environ.get("CASE") == "control":
        save_snapshot(testbed, path)
    time.sleep(12)
    phone.process.kill()
    for name in members + mixers:
        testbed.stop_node(name)
    for name in members:
        restore_snapshot(testbed, name, path)
        testbed.start_node(name)
    wait_until(lambda: testbed.call_api("GET", "/v1/events")[0] == 200, 30, "etcd")
    if os.environ.get("RESTART"):
        testbed.stop_node("coordinator-0")
        testbed.start_node("coordinator-0")
    time.sleep(5)
    is_complete = poll_until(erase_user, 3, 1)
    for name in mixers:
        testbed.start_node(name)
    time.sleep(12)
    command_path = f"/v1/rooms/{room_id}/commands"
    wait_until(lambda: testbed.call_api("POST", command_path, {"kind": "play"})[0] in (200, 404),
               30, "an answer to play")
    time.sleep(2)
    status, room = testbed.call_api("GET", f"/v1/rooms/{room_id}")
    user_ids = [member["user_id"] for member in room.get("members", [])]
    take = testbed.call_api("GET", f"/v1/takes/{room.get('take_id')}")[1]
    is_in_take = USER_ID in json.dumps(take)
    return (
        not is_complete or (USER_ID not in user_ids and not is_in_take),
        f"is_complete={is_complete}; the room ({status}) has {user_ids}; is_in_take={is_in_take}",
        True,
    )


if __name__ == "__main__":
    large_testbed.run_case(check_case, 12000, up_arguments=["--thread-seat-limit=400"])
