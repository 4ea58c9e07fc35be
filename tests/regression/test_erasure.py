"""One erasure against every copy of a voice. The simulation tests have the faults at each step."""

import base64
import concurrent.futures
import contextlib
import json
import re
import shutil
import threading

from support.api import UploadingSinger, make_payloads
from support.minio import Minio
from support.polling import wait_until

ERASED_USER, OTHER_USER = "erased-singer", "other-singer"
FRAME_COUNT = 50


class Recording:
    """The takes of both users, with the payloads that each has uploaded."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.payloads = {ERASED_USER: [], OTHER_USER: []}
        self.erased_member_ids = {}  # By take id.

    def sing_take(self, is_complete):
        """Returns the room, whose take is not stopped. Only a complete take moves."""
        room = self.cluster.create_room()
        singers = {user_id: UploadingSinger(room, user_id) for user_id in self.payloads}
        room.start_take()
        room.wait_for_position(FRAME_COUNT)
        for user_id, singer in singers.items():
            payloads = make_payloads(FRAME_COUNT)
            singer.upload_payloads(payloads)
            self.payloads[user_id] += payloads
            if is_complete:
                singer.declare_frames()
                singer.leave_room()
        self.erased_member_ids[room.take_id] = singers[ERASED_USER].grant["member"]["id"]
        return room

    def has_trace(self, content):
        return any(text in content for text in (ERASED_USER.encode(), *self.payloads[ERASED_USER]))

    def list_files_with_trace(self):
        paths = []
        for path in self.cluster.sandbox.directory.glob("store-*/**/*"):
            with contextlib.suppress(FileNotFoundError, IsADirectoryError):
                paths += [path] * self.has_trace(path.read_bytes())
        return paths

    def check_responses(self):
        api = self.cluster.api
        assert api.call("GET", f"/v1/users/{ERASED_USER}/takes")["takes"] == []
        assert ERASED_USER not in json.dumps(api.call("GET", "/v1/takes"))
        served_payloads = []
        for take_id, member_id in self.erased_member_ids.items():
            path = f"/v1/takes/{take_id}"
            for revision in range(1, api.call("GET", path)["revision"] + 1):
                assert ERASED_USER not in json.dumps(api.call("GET", f"{path}?revision={revision}"))
                stem_path = f"{path}/stems/{member_id}?revision={revision}"
                assert api.get_final_response("GET", stem_path).status == 404
            served_payloads += [base64.b64decode(frame["payload"])
                                for frame in api.call("GET", f"{path}/frames")["frames"]]
        assert sorted(served_payloads) == sorted(self.payloads[OTHER_USER])


def read_object_versions(minio):
    """Returns the key and content of every version of every object."""
    listing = minio.send_request("GET", "?versions=").decode()
    versions = []
    for entry in re.findall(r"<Version>(.*?)</Version>", listing):
        key, version_id = (re.search(f"<{tag}>(.*?)<", entry)[1] for tag in ("Key", "VersionId"))
        content = minio.find_object(f"/{key}?versionId={version_id}")
        versions += [(key, content)] * (content is not None)
    return versions


def download_renditions(api, take_ids, stop_event):
    while not stop_event.wait(0.1):
        for take_id in take_ids:
            api.send_request("GET", f"/v1/takes/{take_id}/rendition?format=wav",
                             coordinator_index=1)


def test_complete_erasure_leaves_no_copy_of_takes_in_any_state(sandbox, new_cluster):
    minio = Minio(sandbox)
    new_cluster.settings["coordinator"] = minio.get_settings()
    cluster = new_cluster.start(mixer_count=2, coordinator_count=2)
    api, recording = cluster.api, Recording(cluster)
    with concurrent.futures.ThreadPoolExecutor() as executor:
        rooms = [recording.sing_take(is_complete) for is_complete in (True, False, True, True)]
        moved_room, copied_room, *late_rooms = rooms
        moved_room.send_command("stop")
        copied_room.send_command("close")
        wait_until(lambda: any(cluster.read_metric(node_id, "cuckoo_archive_moved_takes_total")
                               for node_id in cluster.list_nodes("coordinator")), "a move")
        stop_event = threading.Event()
        downloads = executor.submit(
            download_renditions, api, list(recording.erased_member_ids), stop_event)
        try:
            wait_until(lambda: any(key.endswith(".entry") for key in minio.list_keys()),
                       "a kept rendition")
            assert any(recording.has_trace(content) for _, content in read_object_versions(minio))
            cluster.stop_node("store-2")

            # These takes are sealed, copied, moved and rendered during the erasures.
            def erase_user():
                return api.call("DELETE", f"/v1/users/{ERASED_USER}")

            for room in late_rooms:
                room.send_command("stop")
                assert not erase_user()["is_complete"]
            wait_until(lambda: [copy["message"].split()[:2] for copy in
                                erase_user()["remaining_copies"]] == [["store", "store-2"]],
                       "only the stopped store to remain")
            assert recording.list_files_with_trace()
            cluster.start_node("store-2")
            wait_until(lambda: erase_user()["is_complete"], "a complete erasure")
            paths, versions = recording.list_files_with_trace(), read_object_versions(minio)
        finally:
            stop_event.set()
        downloads.result()

    assert paths == []
    assert [key for key, content in versions if recording.has_trace(content)] == []
    for key, content in versions:
        if part := re.fullmatch(r"renditions/v1/takes/([^/]+)/.*\.0", key):
            assert content == api.call("GET", f"/v1/takes/{part[1]}/rendition?format=wav"), key
    recording.check_responses()

    wait_until(lambda: "".join(minio.list_keys()).count("/revision-0000000001") == len(rooms),
               "a copy of every take")
    for node_id in cluster.list_nodes():
        cluster.stop_node(node_id)
        shutil.rmtree(cluster.get_data_directory(node_id), ignore_errors=True)
    cluster.start(mixer_count=0)
    recording.check_responses()


def test_erase_command_names_only_the_seat(sandbox, room):
    UploadingSinger(room, ERASED_USER)
    exit_status, output = sandbox.run_command("cuckoo", "user", "erase", ERASED_USER)
    assert exit_status != 0 and "seat" in output and room.id in output and "damaged" not in output


def test_second_erasure_waits_for_the_cdn_copy_of_a_deleted_take(new_cluster):
    new_cluster.settings["coordinator"]["cdn_max_age_s"] = 15
    api = new_cluster.start().api
    wait_until(lambda: api.call("DELETE", "/v1/users/ann")["is_complete"], "the first erasure")
    path = f"/v1/takes/{new_cluster.create_room().record_take()['take_id']}"
    token = api.call("POST", f"{path}/links", {})["token"]
    response = api.get_final_response("GET", f"{path}/mix?revision=1&token={token}", token="")
    assert "public" in response.headers["cache-control"]
    api.call("DELETE", path)
    assert not api.call("DELETE", "/v1/users/ann")["is_complete"]
