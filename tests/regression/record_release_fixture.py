"""Writes a fixture for test_released_data.py with an installed release. Needs root.

Usage: record_release_fixture.py PREFIX OUTPUT.tar.xz

The archive has the data directories of etcd and the stores, the bucket's objects, libcuckoo's spool
and expected.json with what that release answered. Its only credential is the throwaway cluster
secret that encrypts the records and signed the links. Nothing in it expires: the links are
permanent, and the spool's take is paused.
"""

import contextlib
import hashlib
import json
import signal
import sys
import tarfile

from support.api import UploadingSinger
from support.app import Device
from support.cluster import Cluster
from support.minio import Minio
from support.polling import wait_until
from support.sandbox import Sandbox

STORE_IDS = ["store-0", "store-1", "store-2"]


def read_answer(api, path):
    """Returns the status and the body: for a file its hash, and for an error nothing."""
    status, body, _ = api.get_final_response("GET", path, token="" if "token=" in path else None)
    if status != 200:
        return {"status": status}
    return {"status": status,
            "body": hashlib.sha256(body).hexdigest() if isinstance(body, bytes) else body}


def add_song(cluster):
    cluster.sandbox.check_command(
        "ffmpeg", "-f", "lavfi", "-i", "aevalsrc=0.2*sin(2000*t):d=60:s=48000", "-sample_fmt",
        "s16", "-af", "volume=0:enable='gt(t,0.3)'", "song.flac")
    audio = (cluster.sandbox.directory / "song.flac").read_bytes()
    song_id = cluster.api.call("POST", "/v1/songs?title=Caf%C3%A9", audio,
                               headers={"Content-Type": "audio/flac"})["id"]
    cluster.api.call("POST", f"/v1/songs/{song_id}/lyrics", "[00:00.10]é\n[00:00.50]la".encode(),
                     headers={"Content-Type": "text/x-lrc"})
    return song_id


def count_moved_takes(cluster):
    return cluster.read_metric("coordinator-0", "cuckoo_archive_moved_takes_total")


def record_take(cluster, song_id, user_ids, is_complete):
    """Returns the room of a take with two revisions. Only a complete take moves to the bucket."""
    moved_take_count = count_moved_takes(cluster)
    room = cluster.create_room()
    singers = [UploadingSinger(room, user_id) for user_id in user_ids]
    room.send_command("set_song", song={"id": song_id})
    room.start_take()
    for singer in singers:
        singer.upload_frames(15)
        if is_complete:
            singer.declare_frames()
    room.wait_for_position(30)
    for singer in singers:
        singer.leave_room()
    room.send_command("stop")
    room.wait_for_take(is_complete)
    if is_complete:
        wait_until(lambda: count_moved_takes(cluster) > moved_take_count, "the move")
    singers[0].upload_frames(5)
    wait_until(lambda: room.wait_for_take()["revision"] == 2, "the second revision")
    room.send_command("close")
    return room


def share_take(api, take_id):
    """Saves a mix, and revokes links in both ways. Returns the tokens by name."""
    path = f"/v1/takes/{take_id}"
    request = {"is_permanent": True, "user_id": "ann"}
    links = {"before_revocation": api.call("POST", f"{path}/links", request)}
    api.call("POST", f"{path}/revocations", {"revokes_all": True})
    links |= {name: api.call("POST", f"{path}/links", request) for name in ("revoked", "valid")}
    api.call("POST", f"{path}/revocations", {"token": links["revoked"]["token"]})
    singer = {"member_id": api.call("GET", path)["stems"][0]["member_id"], "pan": -0.5}
    api.call("PUT", f"{path}/saved-mix", {"singers": [singer], "fade_out_ms": 100})
    api.call("GET", f"{path}/rendition?format=opus")
    return {name: link["token"] for name, link in links.items()} | {
        "participant": links["valid"]["participant_token"]}


def list_take_paths(take_id, tokens):
    suffixes = ["", "?revision=1", "/frames", "/frames?revision=1", "/saved-mix", "/song",
                *(f"?token={token}" for token in tokens.values())]
    return [f"/v1/rooms/{take_id.split('-')[0]}/takes",
            *(f"/v1/takes/{take_id}{suffix}" for suffix in suffixes)]


def record_spool(cluster, device):
    """Returns the id of a paused take, whose singer was killed offline."""
    room = cluster.create_room()
    app = device.start_singing(room)
    device.sing_offline(app, duration_s=1)
    app.kill()
    device.go_online()
    device.reboot()
    room.send_command("pause")
    return room.take_id


def finish_spooled_take(cluster, device, take_id):
    """Returns the upload's result, and the frames of the take."""
    outcome = device.upload_spool()
    # The room can have stopped the abandoned song by itself.
    cluster.api.get_final_response("POST", f"/v1/rooms/{take_id.split('-')[0]}/commands",
                                   {"kind": "stop"})
    wait_until(lambda: cluster.api.call("GET", f"/v1/takes/{take_id}").get("is_complete"),
               f"take {take_id} to be complete", interval_s=0.25)
    return {"outcome": outcome, "frames": cluster.api.call("GET", f"/v1/takes/{take_id}/frames")}


def record_cluster(cluster, device):
    api = cluster.api
    cursor = api.call("GET", "/v1/events")["cursor"]
    song_id = add_song(cluster)
    take_ids, deleted_take_ids = ([
        record_take(cluster, song_id, ["ann", "bob", "erased"], is_complete).take_id
        for is_complete in (True, False)] for _ in range(2))
    tokens = {take_id: share_take(api, take_id) for take_id in take_ids}
    paths = ["/v1/songs", f"/v1/songs/{song_id}", f"/v1/songs/{song_id}/track",
             "/v1/users/bob/takes", "/v1/users/erased/takes"]
    for take_id in take_ids:
        paths += list_take_paths(take_id, tokens[take_id])
    for take_id in deleted_take_ids:
        token = api.call("POST", f"/v1/takes/{take_id}/links", {"is_permanent": True})["token"]
        api.call("DELETE", f"/v1/takes/{take_id}")
        paths += [f"/v1/takes/{take_id}", f"/v1/takes/{take_id}?token={token}"]
    wait_until(lambda: api.call("DELETE", "/v1/users/erased")["is_complete"], "the erasure")
    return {
        "song_id": song_id,
        "tokens": tokens,
        "spooled_take_id": record_spool(cluster, device),
        "answers": {path: read_answer(api, path) for path in paths},
        "cursor": cursor,
        "events": api.call("GET", f"/v1/events?cursor={cursor}&limit=1000")["events"],
    }


def exclude_unused_files(member):
    """Drops etcd's preallocated next log, and RocksDB's text logs."""
    name = member.name.rpartition("/")[2]
    return None if name.endswith(".tmp") or name.startswith("LOG") else member


def write_fixture(sandbox, output_path):
    minio, cluster = Minio(sandbox), Cluster(sandbox)
    cluster.settings["coordinator"] = minio.get_settings()
    device = Device(cluster.start(), "fay")
    expected = record_cluster(cluster, device)
    node_ids = cluster.list_nodes()
    for node_id in reversed(node_ids):
        cluster.stop_node(node_id, signal.SIGKILL if "mixer" in node_id else signal.SIGINT)
    for key in minio.list_keys():
        (path := sandbox.directory / "bucket" / key).parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(minio.send_request("GET", f"/{key}"))
    with tarfile.open(output_path, "w:xz") as archive:
        for name in ("etcd-0", *STORE_IDS, "bucket", "fay/spool", "secrets/cluster-secret"):
            archive.add(sandbox.directory / name, name, filter=exclude_unused_files)
        for node_id in node_ids:
            cluster.start_node(node_id)
        cluster.wait_for_nodes()
        expected["spool"] = finish_spooled_take(cluster, device, expected["spooled_take_id"])
        (sandbox.directory / "expected.json").write_text(json.dumps(expected))
        archive.add(sandbox.directory / "expected.json", "expected.json")


if __name__ == "__main__":
    with contextlib.closing(Sandbox(sys.argv[1])) as new_sandbox:
        write_fixture(new_sandbox, sys.argv[2])
