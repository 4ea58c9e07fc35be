"""Opens what a release wrote. record_release_fixture.py describes the fixture."""

import json
import shutil
import tarfile
from pathlib import Path

import pytest

from record_release_fixture import finish_spooled_take, read_answer
from support.app import Device
from support.cluster import CLIENT_PORT, get_url
from support.minio import Minio
from support.polling import wait_until

FIXTURE_PATH = Path(__file__).parent / "fixtures/cluster-ab3e1213.tar.xz"


@pytest.fixture
def minio(sandbox):
    return Minio(sandbox)


@pytest.fixture
def expected(sandbox, new_cluster, minio):
    """Puts the release's data into the sandbox and the bucket, and returns its answers."""
    with tarfile.open(FIXTURE_PATH) as fixture:
        fixture.extractall(sandbox.directory)
    bucket = sandbox.directory / "bucket"
    for path in filter(Path.is_file, bucket.rglob("*")):
        minio.send_request("PUT", f"/{path.relative_to(bucket)}", path.read_bytes())
    new_cluster.settings["coordinator"] = minio.get_settings()
    return json.loads((sandbox.directory / "expected.json").read_text())


def select_fields(actual, expected):
    """Returns actual without the object fields that expected lacks."""
    if isinstance(actual, dict) and isinstance(expected, dict):
        return {name: select_fields(actual.get(name), value) for name, value in expected.items()}
    if isinstance(actual, list) and isinstance(expected, list) and len(actual) == len(expected):
        return list(map(select_fields, actual, expected))
    return actual


def check_answers(cluster, expected):
    api = cluster.api
    for path, answer in expected["answers"].items():
        assert select_fields(read_answer(api, path), answer) == answer, path
    for take_id, tokens in expected["tokens"].items():
        path, token = f"/v1/takes/{take_id}/rendition", tokens["valid"]
        assert api.call("GET", f"{path}?format=opus&token={token}", token="").startswith(b"OggS")
        description = api.call("GET", f"{path}/description")
        assert description["has_backing"] and description["mix"]["singers"][0]["pan"] == -0.5
    cluster.sandbox.check_command(
        "cuckoo", "archive", "verify", "--config", cluster.get_config_path("coordinator-0"))


def check_changes(cluster, minio, expected):
    """The release's links, songs and takes can still be edited and removed."""
    api = cluster.api
    wait_until(lambda: api.call("DELETE", "/v1/users/bob")["is_complete"], "the erasure")
    for take_id, tokens in expected["tokens"].items():
        path = f"/v1/takes/{take_id}"
        assert len(api.call("GET", path)["stems"]) == 1
        etag = expected["answers"][f"{path}/saved-mix"]["body"]["etag"]
        api.call("PUT", f"{path}/saved-mix?token={tokens['participant']}", {"fade_out_ms": 50},
                 headers={"If-Match": etag}, token="")
        assert api.call("GET", f"{path}/saved-mix")["mix"]["fade_out_ms"] == 50
        api.call("POST", f"{path}/revocations", {"token": tokens["valid"]})
        for token in tokens.values():
            assert read_answer(api, f"{path}/link?token={token}") == {"status": 403}
        api.call("DELETE", path)
        assert read_answer(api, path) == {"status": 404}
    api.call("DELETE", f"/v1/songs/{expected['song_id']}")
    assert [key for key in minio.list_keys() if expected["song_id"] in key] == []


def test_data_of_commit_ab3e1213_opens_whole(sandbox, new_cluster, minio, expected):
    cluster = new_cluster
    cluster.start_etcd(1)
    cluster.api.urls = [get_url("coordinator-0", CLIENT_PORT)]
    for role, count in {"store": 3, "mixer": 3, "coordinator": 1}.items():
        for index in range(count):
            cluster.start_node(f"{role}-{index}")
    cluster.wait_for_nodes()

    device = Device(cluster)
    shutil.copytree(sandbox.directory / "fay/spool", device.spool_directory)
    spool = finish_spooled_take(cluster, device, expected["spooled_take_id"])
    assert select_fields(spool, expected["spool"]) == expected["spool"]

    check_answers(cluster, expected)
    page = cluster.api.call(
        "GET", f"/v1/events?cursor={expected['cursor']}&limit={len(expected['events'])}")
    assert select_fields(page["events"], expected["events"]) == expected["events"]
    check_changes(cluster, minio, expected)


def test_bucket_of_commit_ab3e1213_restores_a_new_cluster(new_cluster, minio, expected):
    for node_id in ("etcd-0", "store-0", "store-1", "store-2"):
        shutil.rmtree(new_cluster.get_data_directory(node_id))
    cluster = new_cluster.start(mixer_count=0)
    check_answers(cluster, expected)
    check_changes(cluster, minio, expected)
