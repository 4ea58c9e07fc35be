"""The guard before the object store, for coordinators without `archive`."""

import io
import wave

from support.minio import Minio
from support.polling import wait_until


def add_song(api, sample):
    content = io.BytesIO()
    with wave.open(content, "wb") as file:
        file.setparams((1, 2, 48000, 0, "NONE", ""))
        file.writeframes(sample * 48000)
    return api.send_request("POST", "/v1/songs?title=Song", content.getvalue(),
                            headers={"Content-Type": "audio/wav"})


def restart_with_settings(cluster, settings):
    cluster.settings["coordinator"] = settings
    cluster.restart_node("coordinator-0")
    cluster.wait_for_nodes()


def wait_for_refusal(api, path, cause):
    def is_refused():
        status, body, _ = api.send_request("DELETE", path)
        assert status != 200
        return status == 504 and cause in body["error"]["message"]

    wait_until(is_refused, f"504 for {path} with the cause {cause}")


def test_empty_mount_point_is_not_taken_for_the_object_store(sandbox, new_cluster):
    api = new_cluster.start().api
    song = wait_until(lambda: add_song(api, b"\0\1").body.get("id"), "the song")
    take_id = new_cluster.create_room().record_take()["take_id"]
    restart_with_settings(new_cluster, {"objects_dir": "mount-point"})
    assert api.send_request("GET", f"/v1/songs/{song}").status == 503
    assert api.send_request("GET", "/v1/songs").status == 503
    assert add_song(api, b"\0\2").status == 503
    for path in ("/v1/users/ann", f"/v1/takes/{take_id}"):
        wait_for_refusal(api, path, "is not the cluster's archive")
    assert new_cluster.read_metric("coordinator-0", "cuckoo_archive_unavailable") == 1
    assert not any(path.is_file() for path in (sandbox.directory / "mount-point").rglob("*"))

    restart_with_settings(new_cluster, {})
    assert [entry["id"] for entry in api.call("GET", "/v1/songs")["songs"]] == [song]
    api.call("DELETE", f"/v1/takes/{take_id}")


def test_removal_needs_the_archive_setting_once_a_take_is_copied(sandbox, new_cluster):
    new_cluster.settings["coordinator"] = {"archive": True}
    take_id = new_cluster.start().create_room().record_take()["take_id"]
    objects = sandbox.directory / "objects"
    wait_until(lambda: any(objects.glob("archive/copies/*/*")), "the copy")
    for settings in ({}, {"objects_dir": ""}):
        restart_with_settings(new_cluster, settings)
        for path in ("/v1/users/ann", f"/v1/takes/{take_id}"):
            wait_for_refusal(new_cluster.api, path, "this coordinator's settings lack")
    restart_with_settings(new_cluster, {"archive": True})
    new_cluster.api.call("DELETE", f"/v1/takes/{take_id}")
    assert not any(objects.rglob("*.opus"))


def test_versioned_bucket_stores_songs_but_confirms_no_removal(sandbox, new_cluster):
    minio = Minio(sandbox)
    minio.send_request("PUT", "?versioning=", b"<VersioningConfiguration><Status>Enabled</Status>"
                                              b"</VersioningConfiguration>")
    new_cluster.settings["coordinator"] = minio.get_settings() | {"archive": False}
    api = new_cluster.start().api
    wait_until(lambda: add_song(api, b"\0\1").status == 201, "the song")
    take_id = new_cluster.create_room().record_take()["take_id"]
    api.call("GET", f"/v1/takes/{take_id}/rendition")
    for path in ("/v1/users/ann", f"/v1/takes/{take_id}"):
        wait_for_refusal(api, path, "versioning")
    assert not any(key.startswith("renditions/") for key in minio.list_keys())


def test_verification_names_a_corrupt_song(sandbox, new_cluster):
    api = new_cluster.start().api
    song_id = wait_until(lambda: add_song(api, b"\0\1").body.get("id"), "the song")
    command = ["cuckoo", "archive", "verify", "--config",
               new_cluster.get_config_path("coordinator-0")]
    sandbox.check_command(*command)
    (path,) = (sandbox.directory / "objects/songs/v1/tracks").iterdir()
    path.write_bytes(path.read_bytes()[:-1] + b"?")
    exit_status, output = sandbox.run_command(*command)
    assert exit_status == 1 and f"song {song_id} is damaged" in output
