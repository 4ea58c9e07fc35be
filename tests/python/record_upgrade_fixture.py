"""Writes a fixture for upgrade_test.py with the release that CUCKOO_PROGRAM names.

Usage: record_upgrade_fixture.py OUTPUT.tar.xz

The archive has the stores' data directories and an etcd snapshot, both taken while a room records,
and expected.json with what that release answered. It has no credentials.
"""

import json
import os
import signal
import subprocess
import sys
import tarfile
import tomllib
from typing import Any

from local_cluster import Cluster, start_cluster, wait_until
from singing import join_room, run_clients


def record_take(cluster: Cluster, user_ids: list[str]) -> str:
    room_id = cluster.call_api("create_room", {"seat_count": 2})["room_id"]
    singers = [join_room(cluster, room_id, user_id) for user_id in user_ids]
    with run_clients(*singers):
        singers[0].send_command("set_song", song={"id": "song-1", "frame_count": 50})
        singers[0].send_command("play")
        take_id: str = cluster.call_api("list_room_takes", room_id=room_id)["takes"][0]["take_id"]
        wait_until(lambda: cluster.call_api("get_take", take_id=take_id)["state"] == "finished")
    cluster.call_api("send_command", {"kind": "close"}, room_id=room_id)
    return take_id


def save_etcd_snapshot(cluster: Cluster) -> None:
    config = tomllib.loads((cluster.directory / "store-0/node.toml").read_text())
    subprocess.run(["etcdctl", "--endpoints", config["etcd_endpoints"][0],
                    "--cacert", config["etcd_ca_file"], "--cert", config["etcd_cert_file"],
                    "--key", config["etcd_key_file"],
                    "snapshot", "save", cluster.directory / "etcd.snapshot"], check=True)


def record_open_room(cluster: Cluster) -> dict[str, Any]:
    """Kills the nodes while two members sing."""
    room_id = cluster.call_api("create_room", {"seat_count": 2})["room_id"]
    singers = {user_id: join_room(cluster, room_id, user_id) for user_id in ("dev", "eli")}
    with run_clients(*singers.values()):
        singers["dev"].send_command("play")
        wait_until(lambda: all(singer.saved_end >= 50 for singer in singers.values()))
        take_id = cluster.call_api("get_room", room_id=room_id)["take_id"]
        save_etcd_snapshot(cluster)
        nodes = cluster.call_api("get_status")["nodes"]
    for node in nodes:
        os.kill(node["pid"], signal.SIGKILL)
    saved_counts = {user_id: singer.saved_end for user_id, singer in singers.items()}
    return {"room_id": room_id, "take_id": take_id, "saved_frame_counts": saved_counts}


def write_fixture(output_path: str) -> None:
    with start_cluster() as cluster:
        take_ids = [record_take(cluster, ["ana", user_id]) for user_id in ("ben", "erased", "cho")]
        deleted_take_id = take_ids.pop()
        cluster.call_api("delete_take", take_id=deleted_take_id)
        cluster.call_api("erase_user", user_id="erased")
        expected = {
            "takes": [cluster.call_api("get_take", take_id=take_id) for take_id in take_ids],
            "frames": [cluster.call_api("list_frames", take_id=take_id) for take_id in take_ids],
            "deleted_take_id": deleted_take_id,
            "open_room": record_open_room(cluster),
        }
        (cluster.directory / "expected.json").write_text(json.dumps(expected))
        names = ["expected.json", "etcd.snapshot", *(f"store-{index}/data" for index in range(3))]
        with tarfile.open(output_path, "w:xz") as archive:
            for name in names:
                archive.add(cluster.directory / name, name)


if __name__ == "__main__":
    write_fixture(sys.argv[1])
