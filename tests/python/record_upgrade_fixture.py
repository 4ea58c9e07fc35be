"""Writes a fixture for upgrade_test.py with the release that CUCKOO_PROGRAM names.

Usage: record_upgrade_fixture.py OUTPUT.tar.xz

The archive has the stores' data directories, an etcd snapshot and a client's spool, all taken while
rooms are open, and expected.json with what that release answered. Its only credential is the
throwaway cluster secret that encrypts the room records and signed the spool's upload token.
"""

import json
import os
import shutil
import signal
import subprocess
import sys
import tarfile
import tempfile
import time
import tomllib
import wave
from pathlib import Path
from typing import Any

from local_cluster import Cluster, run_cluster, wait_until
from protocol import capture_pb2
from singing import join_room, run_clients


def record_take(cluster: Cluster, user_ids: list[str]) -> str:
    """Records a take, and revises it by a late upload of the first singer."""
    room_id = cluster.call_api("create_room", {"seat_count": 2})["room_id"]
    singers = [join_room(cluster, room_id, user_id) for user_id in user_ids]
    with run_clients(*singers):
        singers[0].send_command("set_song", song={"id": "song-1", "frame_count": 500})
        singers[0].send_command("play")
        wait_until(lambda: singers[0].saved_end >= 50)
        singers[0].send_command("stop")
        take_id: str = cluster.call_api("list_room_takes", room_id=room_id)["takes"][0]["take_id"]
        wait_until(lambda: cluster.call_api("get_take", take_id=take_id)["state"] == "finished")
    cluster.call_api("send_command", {"kind": "close"}, room_id=room_id)
    run = cluster.call_api("get_take", take_id=take_id)["stems"][0]["ranges"][-1]
    upload = capture_pb2.UploadRequest(take_number=run["segment"])
    upload.runs.add(segment=run["segment"], payloads=[b"\xf8" + bytes(159)] * 5,
                    first_frame_index=run["first_frame_index"] + run["frame_count"])
    cluster.call_api("upload_frames", upload.SerializeToString(), bearer=singers[0].upload_token)
    wait_until(lambda: cluster.call_api("get_take", take_id=take_id)["manifest_revision"] == 2)
    return take_id


def run_etcdctl(cluster: Cluster, *arguments: str) -> str:
    config = tomllib.loads((cluster.directory / "store-0/node.toml").read_text())
    return subprocess.check_output(
        ["etcdctl", "--endpoints", config["etcd_endpoints"][0], "--cacert", config["etcd_ca_file"],
         "--cert", config["etcd_cert_file"], "--key", config["etcd_key_file"], *arguments],
        text=True)


def record_spool(cluster: Cluster) -> str:
    """Freezes the stores, pauses a take and kills its singer. Returns the take's id."""
    voice_path = str(cluster.directory / "voice.wav")
    with wave.open(voice_path, "wb") as voice:
        voice.setparams((1, 2, 48000, 0, "NONE", ""))
        voice.writeframes(os.urandom(2 * 48000 * 20))
    room_id = cluster.call_api("create_room", {"seat_count": 2})["room_id"]
    with subprocess.Popen([os.environ["CUCKOO_PROGRAM"], "--config", "client.toml", "sing", room_id,
                           "--name", "fay", "--input", voice_path, "--spool-dir", "spool"],
                          cwd=cluster.directory) as singer:
        wait_until(lambda: cluster.call_api("get_room", room_id=room_id)["members"])
        cluster.call_api("send_command", {"kind": "play"}, room_id=room_id)
        time.sleep(3)
        for node in cluster.call_api("get_status")["nodes"]:
            if node["role"] == "store":
                os.kill(node["pid"], signal.SIGSTOP)
        time.sleep(1)
        cluster.call_api("send_command", {"kind": "pause"}, room_id=room_id)
        time.sleep(2)
        singer.kill()
    take_id: str = cluster.call_api("get_room", room_id=room_id)["take_id"]
    return take_id


def record_open_room(cluster: Cluster) -> dict[str, Any]:
    """Kills the nodes while two members sing."""
    room_id = cluster.call_api("create_room", {"seat_count": 2})["room_id"]
    singers = {user_id: join_room(cluster, room_id, user_id) for user_id in ("dev", "eli")}
    with run_clients(*singers.values()):
        singers["dev"].send_command("play")
        wait_until(lambda: all(singer.saved_end >= 50 for singer in singers.values()))
        take_id = cluster.call_api("get_room", room_id=room_id)["take_id"]
        spooled_take_id = record_spool(cluster)
        run_etcdctl(cluster, "snapshot", "save", str(cluster.directory / "etcd.snapshot"))
        nodes = cluster.call_api("get_status")["nodes"]
    for node in nodes:
        os.kill(node["pid"], signal.SIGKILL)
    saved_counts = {user_id: singer.saved_end for user_id, singer in singers.items()}
    return {
        "open_room": {"room_id": room_id, "take_id": take_id, "saved_frame_counts": saved_counts},
        "spooled_take_id": spooled_take_id,
    }


def record_cluster(cluster: Cluster) -> dict[str, Any]:
    take_ids = [record_take(cluster, ["ana", user_id]) for user_id in ("ben", "erased", "cho")]
    deleted_take_id = take_ids.pop()
    cluster.call_api("delete_take", take_id=deleted_take_id)
    cluster.call_api("erase_user", user_id="erased")
    return {
        "takes": [cluster.call_api("get_take", take_id=take_id) for take_id in take_ids],
        "frames": [cluster.call_api("list_frames", take_id=take_id) for take_id in take_ids],
        "first_revision": cluster.call_api("list_frames", take_id=take_ids[0], revision=1),
        "deleted_take_id": deleted_take_id,
        **record_open_room(cluster),
    }


def upload_spool(cluster: Cluster, take_id: str) -> None:
    """Uploads the spool in the cluster's directory, and stops its take."""
    result = cluster.run_cli("upload", "--spool-dir", str(cluster.directory / "spool"))
    assert result.returncode == 0, result.stderr
    room_id = take_id.partition("-")[0]
    wait_until(lambda: cluster.call_operation("send_command", {"kind": "stop"},
                                              room_id=room_id).status in (200, 409))


def wait_for_frames(cluster: Cluster, take_id: str) -> Any:
    wait_until(lambda: cluster.call_api("get_take", take_id=take_id)["state"] == "finished")
    return cluster.call_api("list_frames", take_id=take_id)


def write_fixture(output_path: str) -> None:
    with tempfile.TemporaryDirectory() as root:
        directory, saved_directory = Path(root, "cluster"), Path(root, "saved")
        with run_cluster(directory) as cluster:
            expected = record_cluster(cluster)
        shutil.copytree(directory, saved_directory, symlinks=True)
        with run_cluster(directory) as cluster:
            upload_spool(cluster, expected["spooled_take_id"])
            expected["spooled_frames"] = wait_for_frames(cluster, expected["spooled_take_id"])
        (saved_directory / "expected.json").write_text(json.dumps(expected))
        names = ["expected.json", "etcd.snapshot", "spool", "secrets/cluster-secret",
                 *(f"store-{index}/data" for index in range(3))]
        with tarfile.open(output_path, "w:xz") as archive:
            for name in names:
                archive.add(saved_directory / name, name.removeprefix("secrets/"))


if __name__ == "__main__":
    write_fixture(sys.argv[1])
