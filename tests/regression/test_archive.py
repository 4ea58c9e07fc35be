"""The archive on a real S3 server. tests/archive has the faults at each step."""

import base64
import hashlib
import json
import re
import shutil
import signal
import struct
import tarfile
from pathlib import Path

import pytest

from support.api import UploadingSinger, count_frames, make_payloads
from support.cluster import CLIENT_PORT, get_url
from support.minio import Minio
from support.polling import wait_until
from support.sandbox import kill_process_group

FIXTURE_PATH = Path(__file__).parents[1] / "python/fixtures/cluster-3f11dee7.tar.xz"
STORE_IDS = ["store-0", "store-1", "store-2"]


@pytest.fixture
def minio(sandbox):
    return Minio(sandbox)


def read_metric(cluster, name):
    return cluster.read_metric("coordinator-0", f"cuckoo_archive_{name}")


def restart_coordinator(cluster, settings):
    cluster.settings["coordinator"] = settings
    cluster.restart_node("coordinator-0")
    cluster.wait_for_nodes()


def read_answers(cluster, take_ids):
    paths = [f"/v1/rooms/{take_ids[0].split('-')[0]}/takes"]
    for take_id in take_ids:
        paths += [f"/v1/takes/{take_id}{suffix}"
                  for suffix in ("", "?revision=1", "/frames", "/mix?format=opus")]
    return {path: cluster.api.call("GET", path) for path in paths}


def replace_cluster(cluster):
    """Starts an empty cluster with the same secrets and settings."""
    for node_id in cluster.list_nodes():
        cluster.stop_node(node_id)
        shutil.rmtree(cluster.get_data_directory(node_id), ignore_errors=True)
    cluster.start(mixer_count=0)


def run_verification(cluster):
    return cluster.sandbox.run_command(
        "cuckoo", "archive", "verify", "--config", cluster.get_config_path("coordinator-0"))


def hash_ogg_stem(content):
    """Computes a stem's hash from one part as docs/archive.md describes it."""
    packets, offset = [b""], 0
    while offset < len(content):
        sizes = content[offset + 27:offset + 27 + content[offset + 26]]
        offset += 27 + len(sizes)
        for size in sizes:
            packets[-1] += content[offset:offset + size]
            offset += size
            packets += [b""] * (size < 255)
    runs = re.findall(rb"(\d+):(\d+)\+(\d+);", packets[1].split(b"CUCKOO_POSITIONS=")[1])
    stamps = [(int(segment), int(first) + index)
              for segment, first, count in runs for index in range(int(count))]
    return hashlib.sha256(b"".join(struct.pack(">IIH", *stamp, len(packet)) + packet
                                   for stamp, packet in zip(stamps, packets[2:]))).hexdigest()


def test_take_moves_accepts_an_upload_and_is_restored(sandbox, new_cluster, minio):
    new_cluster.settings["coordinator"] = minio.get_settings()
    cluster = new_cluster.start()
    room = cluster.create_room()
    singers = [UploadingSinger(room, user_id) for user_id in ("ann", "bob")]
    room.start_take()
    for singer in singers:
        singer.upload_frames(25)
        singer.declare_frames()
    room.wait_for_position(60)
    for singer in singers:
        singer.leave_room()
    room.send_command("stop")
    room.wait_for_take(is_complete=True)
    wait_until(lambda: read_metric(cluster, "moved_takes_total") > 0, "the move")
    singers[0].upload_frames(25)
    assert cluster.api.call("DELETE", "/v1/users/bob")["erased_take_count"] == 1
    take = room.wait_for_take()
    assert (take["revision"], count_frames(take)) == (2, 50)
    (entry,) = cluster.api.call("GET", "/v1/takes")["takes"]
    assert [singer["user_id"] for singer in entry["singers"]] == ["ann"]
    assert entry["frame_count"] == take["frame_count"]

    prefix = f"/archive/takes/{room.id}/{room.take_number:010}/"
    revision = json.loads(minio.send_request("GET", prefix + "revision-0000000002.json"))
    member_key = prefix + revision["content"]["members"][0]["file"]
    member = json.loads(minio.send_request("GET", member_key))
    part_key = prefix + member["content"]["parts"][0]["file"]
    (sandbox.directory / "part.opus").write_bytes(part := minio.send_request("GET", part_key))
    assert hash_ogg_stem(part) == take["stems"][0]["sha256"]
    assert "WARNING" not in sandbox.check_command("opusinfo", "part.opus")
    assert not any(b'"bob"' in minio.send_request("GET", f"/{key}") for key in minio.list_keys())

    link = cluster.api.call("POST", f"/v1/takes/{room.take_id}/links", {})
    answers = read_answers(cluster, [room.take_id])
    replace_cluster(cluster)
    assert read_answers(cluster, [room.take_id]) == answers
    assert cluster.api.call("GET", "/v1/users/ann/takes")["takes"] == [entry]
    assert cluster.api.call("GET", "/v1/users/bob/takes")["takes"] == []
    assert cluster.api.call("GET", link["mix_path"], token="").startswith(b"RIFF")
    assert run_verification(cluster).exit_status == 0

    minio.send_request("PUT", part_key, part[:-1])
    exit_status, output = run_verification(cluster)
    assert exit_status == 1 and f"take {room.take_id} is damaged" in output
    minio.send_request("DELETE", member_key)
    restart_coordinator(cluster, minio.get_settings())
    for path in ("/v1/takes", f"{room.path}/takes"):
        (entry,) = cluster.api.call("GET", path)["takes"]
        assert (entry["take_id"], entry["state"]) == (room.take_id, "damaged")
    cluster.api.call("DELETE", f"/v1/takes/{room.take_id}")
    assert cluster.api.get_final_response("GET", f"/v1/takes/{room.take_id}").status == 404
    assert not any("member-" in key and "tombstone" not in key for key in minio.list_keys())


def test_move_survives_kills_of_the_coordinator_and_of_the_object_store(new_cluster, minio):
    cluster = new_cluster.start()
    take_ids = [cluster.create_room().record_take()["take_id"] for _ in range(2)]
    answers = read_answers(cluster, take_ids)
    cluster.settings["coordinator"] = minio.get_settings()
    # Each process is killed as soon as the bucket has the next kind of file.
    for pattern in ("identity.json", "times/*/*", "takes/*/*/*.opus", "takes/*/*/revision-*"):
        cluster.restart_node("coordinator-0", signal.SIGKILL)
        wait_until(lambda: any((minio.directory / "takes/archive").glob(pattern)), pattern,
                   interval_s=0.001)
        minio.process.kill()
        cluster.restart_node("coordinator-0", signal.SIGKILL)
        minio.restart()
    restart_coordinator(cluster, minio.get_settings())
    wait_until(lambda: sum("/revision-" in key for key in minio.list_keys()) == 2, "both copies")
    assert run_verification(cluster).exit_status == 0
    assert read_answers(cluster, take_ids) == answers
    replace_cluster(cluster)
    assert read_answers(cluster, take_ids) == answers


def start_with_copied_take(cluster, minio):
    """Returns the singer of a take that is incomplete, and so stays on the stores."""
    cluster.settings["coordinator"] = minio.get_settings()
    room = cluster.start().create_room()
    singer = UploadingSinger(room, "ann")
    room.start_take()
    singer.upload_frames(20)
    room.wait_for_position(60)
    singer.leave_room()
    room.send_command("stop")
    room.wait_for_take()
    wait_until(lambda: any("/revision-" in key for key in minio.list_keys()), "the copy")
    return singer


def restore_after_outage(cluster, minio):
    """Whatever the stores could not give the bucket during its outage is lost."""
    for node_id in cluster.list_nodes("coordinator"):
        cluster.stop_node(node_id)
    minio.restart()
    replace_cluster(cluster)


def test_revocation_of_all_links_covers_those_from_before_a_restore(new_cluster, minio):
    api = new_cluster.api
    path = f"/v1/takes/{start_with_copied_take(new_cluster, minio).room.take_id}"
    tokens = [api.call("POST", f"{path}/links", {})["token"]]
    kill_process_group(minio.process)
    wait_until(lambda: api.send_request(
        "POST", f"{path}/revocations", {"revokes_all": True}).status == 504 and api.send_request(
        "GET", f"{path}/link?token={tokens[0]}").status == 403, "the revocation on the stores")
    status, link, _ = api.send_request("POST", f"{path}/links", {})
    assert status in (201, 503)
    tokens += [link["token"]] if status == 201 else []

    restore_after_outage(new_cluster, minio)
    api.call("POST", f"{path}/revocations", {"revokes_all": True})
    for token in tokens:
        assert api.get_final_response("GET", f"{path}/link?token={token}").status == 403
    api.call("GET", f"{path}/link?token={api.call('POST', f'{path}/links', {})['token']}")


def test_restore_reuses_no_revision_number_and_no_etag(new_cluster, minio):
    singer = start_with_copied_take(new_cluster, minio)

    def download_next_revision(expected_number):
        singer.upload_payloads(make_payloads(10))
        wait_until(lambda: singer.room.wait_for_take()["revision"] == expected_number,
                   "the next revision")
        return [new_cluster.api.get_final_response("GET", f"/v1/takes/{singer.room.take_id}/{name}")
                for name in (f"stems/{singer.grant['member']['id']}", "mix", "rendition")]

    kill_process_group(minio.process)
    lost_files = download_next_revision(2)
    restore_after_outage(new_cluster, minio)
    for lost_file, file in zip(lost_files, download_next_revision(1_000_001)):
        assert lost_file.status == file.status == 200 and lost_file.body != file.body
        assert lost_file.headers["etag"] != file.headers["etag"]
    path = f"/v1/takes/{singer.room.take_id}?revision=2"
    assert new_cluster.api.get_final_response("GET", path).status == 404


def test_retention_deletes_moved_and_copied_takes(sandbox, new_cluster, minio):
    library = sandbox.compile_program("clock_step.c", "-shared", "-fPIC", "-DSTEP_S=2*86400",
                                      links_libcuckoo=False)
    step_path = sandbox.directory / "clock-step"
    new_cluster.settings["store"] = {"retention_days": 1}
    new_cluster.wrappers = dict.fromkeys(
        STORE_IDS, ["env", f"LD_PRELOAD={library}", f"CLOCK_STEP_FILE={step_path}"])
    take_ids = [start_with_copied_take(new_cluster, minio).room.take_id]
    singer = UploadingSinger(room := new_cluster.create_room(), "bob")
    room.start_take()
    singer.upload_frames(20)
    singer.declare_frames()
    singer.leave_room()
    room.send_command("stop")
    wait_until(lambda: read_metric(new_cluster, "moved_takes_total") > 0, "the move")
    assert len(new_cluster.api.call("GET", "/v1/takes")["takes"]) == 2

    step_path.touch()
    wait_until(lambda: not any("/member-" in key for key in minio.list_keys()), "the purge")
    for take_id in [*take_ids, room.take_id]:
        assert new_cluster.api.get_final_response("GET", f"/v1/takes/{take_id}").status == 404
    assert new_cluster.api.call("GET", "/v1/takes")["takes"] == []


def test_takes_stay_on_the_stores_while_the_bucket_is_unusable(new_cluster, minio):
    new_cluster.settings["coordinator"] = minio.get_settings("wrong-password-of-the-tests")
    cluster = new_cluster.start()
    take = cluster.create_room().record_take()

    def check_refusal(reason):
        log_path = cluster.nodes["coordinator-0"].log_path
        wait_until(lambda: reason in log_path.read_text(), f"the log to name {reason}")
        assert read_metric(cluster, "unavailable") == 1 and minio.list_keys() == []
        assert cluster.api.call("GET", f"/v1/takes/{take['take_id']}") == take
        exit_status, output = run_verification(cluster)
        assert exit_status == 1 and reason in output

    check_refusal("SignatureDoesNotMatch")
    rule = (b"<LifecycleConfiguration><Rule><ID>a</ID><Status>Enabled</Status><Filter/>"
            b"<Expiration><Days>9</Days></Expiration></Rule></LifecycleConfiguration>")
    checksum = base64.b64encode(hashlib.md5(rule).digest()).decode()
    minio.send_request("PUT", "?lifecycle=", rule, [f"Content-MD5: {checksum}"])
    restart_coordinator(cluster, minio.get_settings())
    check_refusal("lifecycle rule")
    minio.send_request("PUT", "?versioning=",
                       b"<VersioningConfiguration><Status>Enabled</Status>"
                       b"</VersioningConfiguration>")
    check_refusal("versioning")


def test_takes_of_commit_3f11dee7_move_with_their_hashes(sandbox, new_cluster, minio):
    cluster = new_cluster
    with tarfile.open(FIXTURE_PATH) as fixture:
        fixture.extractall(sandbox.directory)
    expected = json.loads((sandbox.directory / "expected.json").read_text())
    take_ids = [take["take_id"] for take in expected["takes"]]
    cluster.start_etcd(1)
    for node_id in STORE_IDS:
        cluster.settings[node_id]["data_dir"] = f"{node_id}/data"
        cluster.start_node(node_id)
    sandbox.check_command("cuckoo", "cluster", "recover", "--stores", ",".join(STORE_IDS),
                          "--config", cluster.get_config_path("store-0"))
    cluster.accept_losses(STORE_IDS)
    cluster.api.urls = [get_url("coordinator-0", CLIENT_PORT)]
    cluster.start_node("coordinator-0")
    cluster.wait_for_nodes()

    def read_takes():
        return [cluster.api.call("GET", f"/v1/takes/{take_id}{suffix}") for take_id in take_ids
                for suffix in ("", "/frames", "?revision=1", "/frames?revision=1")]

    answers = read_takes()
    assert [[stem["sha256"] for stem in take["stems"]] for take in answers[::4]] == [
        [stem["sha256"] for stem in take["stems"]] for take in expected["takes"]]
    restart_coordinator(cluster, minio.get_settings())
    wait_until(lambda: read_metric(cluster, "moved_takes_total") >= len(take_ids), "the moves")
    assert read_takes() == answers
    replace_cluster(cluster)
    assert read_takes() == answers
    assert cluster.api.call("GET", "/v1/users/erased/takes")["takes"] == []
