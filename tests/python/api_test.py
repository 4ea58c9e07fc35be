"""Holds a real cluster to docs/openapi.yaml."""

import http.client
import io
import os
import select
import signal
import subprocess
import unittest
import urllib.parse
import wave
from array import array
from contextlib import ExitStack, closing
from typing import Any

from invitation_checks import check_guests, check_invite_command
from local_cluster import OPERATIONS, SPECIFICATION, start_cluster, wait_until
from protocol_client import capture_pb2
from sharing_checks import check_sharing
from singing import join_room, run_clients
from song_checks import check_songs

MARKUP_NAME = '../<b>"美空"\r\nx: y'


class ApiTest(unittest.TestCase):
    def test_every_documented_operation(self) -> None:
        self.cluster = self.enterContext(start_cluster())
        self.call_api = self.cluster.call_api
        cursor = self.call_api("list_events")["cursor"]
        room = self.call_api("create_room", {"seat_count": 3}, idempotency_key="party")
        self.room_id = room["room_id"]
        self.record_take()
        self.check_removal()
        self.check_upload()
        self.check_downloads()
        self.check_renditions()
        self.check_backing()
        self.check_credentials()
        self.assertFalse(self.call_api("erase_user", user_id="cho")["is_complete"])  # Has a seat.
        self.call_api("send_command", {"kind": "close"}, room_id=self.room_id)
        self.check_events(cursor)
        self.check_link_hides_user_ids()
        check_sharing(self, self.cluster, self.take_id)
        self.check_erasure()
        self.check_user_id_is_gone(cursor)
        check_invite_command(self, self.cluster)
        check_guests(self, self.cluster)
        check_songs(self, self.cluster)
        self.check_retirement()
        self.assertEqual(len(self.call_api("list_certificate_hashes")["sha256"]), 3)
        self.assertEqual(self.cluster.succeeded_operations, set(OPERATIONS))

    def test_abandoned_downloads_stop_rendering(self) -> None:
        """Without cancellation, the last request would wait for 16 renderings of four hours."""
        cluster = self.enterContext(start_cluster())
        room_id = cluster.call_api("create_room", {})["room_id"]
        singer = join_room(cluster, room_id, "ana")
        frame_count = 4 * 3600 * 50
        with run_clients(singer):
            singer.send_command("set_song", song={"id": "long", "frame_count": frame_count})
            singer.send_command("seek", frame_index=frame_count - 50)
            singer.send_command("play")
            take_id = cluster.call_api("list_room_takes", room_id=room_id)["takes"][0]["take_id"]
            wait_until(lambda: cluster.call_api("get_take", take_id=take_id)["state"] == "finished")

        link = cluster.call_api("create_link", take_id=take_id)
        path = f"/v1/takes/{take_id}/mix?token={link['token']}&gain_db={singer.member['id']}"
        with ExitStack() as stack:
            sockets = []
            for gain_db in range(17):
                connection = http.client.HTTPConnection(cluster.url.removeprefix("http://"))
                stack.enter_context(closing(connection))
                connection.request("GET", f"{path}:-{gain_db}&format=opus")
                sockets.append(connection.sock)
            (refused_socket,), _, _ = select.select(sockets, [], [], 60)
            self.assertEqual(refused_socket.recv(12), b"HTTP/1.1 429")
        wait_until(lambda: cluster.call_operation("get_peaks", take_id=take_id).status == 200)

    def record_take(self) -> None:
        singers = [join_room(self.cluster, self.room_id, name) for name in ("ana", MARKUP_NAME)]
        self.member_ids = [singer.member["id"] for singer in singers]
        self.upload_token = singers[0].upload_token
        with run_clients(*singers):
            singers[0].send_command("set_song", song={"id": "song-1", "frame_count": 200})
            singers[0].send_command("set_ready", flag=True)
            members = self.call_api("get_room", room_id=self.room_id)["members"]
            self.assertEqual([member["is_ready"] for member in members], [True, False])
            self.segment = singers[0].send_command("play")["sequence"]
            (take,) = self.call_api("list_room_takes", room_id=self.room_id)["takes"]
            self.take_id = take["take_id"]
            wait_until(
                lambda: self.call_api("get_take", take_id=self.take_id)["state"] == "finished")
        self.assertEqual(self.call_api("get_take", take_id=self.take_id)["frame_count"], 200)

    def create_ticket(self) -> Any:
        return self.call_api("create_ticket", {"user_id": "cho"}, room_id=self.room_id)["ticket"]

    def check_removal(self) -> None:
        ticket = self.create_ticket()
        join_request = {"instance_id": "1" * 16, "protocol_version": 2}
        self.call_api("join_room", join_request, bearer=ticket)
        self.call_api("send_member_command", {"kind": "set_gain", "gain_db": -6}, bearer=ticket)
        self.call_api("send_command", {"kind": "remove", "user_id": "cho"}, room_id=self.room_id)
        join_request["instance_id"] = "2" * 16  # A removed instance is refused with any ticket.
        self.assertEqual(self.cluster.call_operation("join_room", join_request, ticket).status, 403)
        self.call_api("join_room", join_request, bearer=self.create_ticket())

    def check_upload(self) -> None:
        upload = capture_pb2.UploadRequest(take_number=self.segment)
        upload.runs.add(segment=self.segment + 99, payloads=[bytes(320)] * 400)
        refused_range = {"segment": self.segment + 99, "first_frame_index": 0, "frame_count": 400}
        response = self.call_api("upload_frames", upload.SerializeToString(),
                                 bearer=self.upload_token)
        self.assertEqual(response,
                         {"refused_ranges": [refused_range], "undeclared_take_numbers": [],
                          "has_seat": False, "last_listed_take_number": 0})
        response = self.cluster.call_operation("upload_frames", bytes(1 << 20), self.upload_token)
        self.assertIn("at most 262144 bytes", response.body["error"]["message"])

    def check_renditions(self) -> None:
        take: dict[str, Any] = {"take_id": self.take_id}
        take["version"] = self.call_api("get_rendition_description", **take)["version"]
        for extension, magic in (("m4a", b"ftyp"), ("mp3", b"Info"), ("opus", b"OggS"),
                                 ("flac", b"fLaC"), ("wav", b"RIFF")):
            whole = self.call_api("get_rendition", format=extension, **take)
            self.assertIn(magic, whole[:40])
            part = self.cluster.call_operation(
                "get_rendition", format=extension, range="bytes=1001-", **take)
            self.assertEqual((part.status, part.body), (206, whole[1001:]))
        peaks = self.call_api("get_rendition_peaks", bucket_count=7, **take)["peaks"]
        self.assertEqual(len(peaks), 7)
        self.assertTrue(0.1 < max(peaks) < 0.71, peaks)

    def check_downloads(self) -> None:
        take: dict[str, Any] = {"take_id": self.take_id}
        call_operation = self.cluster.call_operation
        for extension, magic in (("flac", b"fLaC"), ("opus", b"OggS"), ("wav", b"RIFF")):
            whole = self.call_api("get_mix", format=extension, **take)
            self.assertEqual(whole[:4], magic)
            part = call_operation("get_mix", format=extension, range="bytes=1001-", **take)
            self.assertEqual((part.status, part.body), (206, whole[1001:]))
            self.assertEqual(part.headers["content-range"],
                             f"bytes 1001-{len(whole) - 1}/{len(whole)}")
        self.assertEqual(len(whole), 44 + 200 * 960 * 2)
        self.assertEqual(call_operation("get_mix", range="bytes=999999-", **take).status, 416)
        gain = f"{self.member_ids[0]}:-120"
        self.assertNotEqual(self.call_api("get_mix", gain_db=gain, **take), whole)
        for bad_gain in ("x", f"{self.member_ids[0]}:nan", f"{self.member_ids[0]}:25"):
            self.assertEqual(call_operation("get_mix", gain_db=bad_gain, **take).status, 400)
        stem = self.call_api("get_take", **take)["stems"][0]
        only_pass = f"{stem['member_id']}:{stem['ranges'][0]['segment']}"
        self.assertEqual(self.call_api("get_mix", **{"pass": only_pass}, **take), whole)
        for bad_pass in ("x", f"{stem['member_id']}:999", f"{only_pass}:2-1"):
            self.assertEqual(call_operation("get_mix", **{"pass": bad_pass}, **take).status, 400)

        link = self.call_api("create_link", **take)
        stale_range = {"Range": "bytes=0-9", "If-Range": '"stale"'}
        response = self.cluster.send_request("GET", link["mix_path"], stale_range)
        self.assertEqual(response.body, whole)
        head = self.cluster.send_request("HEAD", link["mix_path"], {})
        self.assertEqual(int(head.headers["content-length"]), len(whole))
        etag = head.headers["etag"]
        for header, value, expected_status in (
            ("If-Match", f'"other", {etag}', 200), ("If-Match", '"stale"', 412),
            ("If-Match", f"W/{etag}", 412), ("If-None-Match", f"W/{etag}", 304),
            ("If-None-Match", '"stale"', 200),
        ):
            response = self.cluster.send_request("GET", link["mix_path"], {header: value})
            self.assertEqual(response.status, expected_status, f"{header}: {value}")
        headers = {"Authorization": f"Bearer {self.cluster.api_key}", "If-Match": '"stale"'}
        response = self.cluster.send_request("DELETE", f"/v1/takes/{self.take_id}", headers)
        self.assertEqual(response.status, 412)
        self.assertIn(b"<html", self.cluster.send_request("GET", link["share_path"], {}).body)

        stem = call_operation("get_stem", member_id=self.member_ids[1], format="opus", **take)
        file_name = urllib.parse.unquote(stem.headers["content-disposition"].split("''")[1])
        self.assertRegex(file_name, r'\A[^/"\r\n]*美空[^/"\r\n]*\.opus\Z')

    def check_backing(self) -> None:
        ramp = array("h", range(0, 16000, 10)) * 600  # Above the limit of a buffered body.
        backing = io.BytesIO()
        with wave.open(backing, "wb") as writer:
            writer.setparams((1, 2, 48000, 0, "NONE", ""))
            writer.writeframes(ramp.tobytes())
        quiet_singers = ",".join(f"{member_id}:-120" for member_id in self.member_ids)
        mix = self.call_api("mix_over_backing", backing.getvalue(), take_id=self.take_id,
                            gain_db=quiet_singers, backing_gain_db=-20)
        samples = array("h", mix[44:])
        self.assertEqual(len(samples), 200 * 960)
        headers = {"Authorization": f"Bearer {self.cluster.api_key}", "Range": "bytes=0-9",
                   "Content-Type": "audio/wav"}
        response = self.cluster.send_request("POST", f"/v1/takes/{self.take_id}/mix", headers,
                                             backing.getvalue())
        self.assertEqual((response.status, len(response.body)), (200, len(mix)))
        self.assertNotIn("cuckoo-warning", response.headers)
        mp3 = subprocess.run("ffmpeg -v error -i - -f mp3 -".split(), input=backing.getvalue(),
                             stdout=subprocess.PIPE, check=True).stdout
        response = self.cluster.call_operation("mix_over_backing", mp3, take_id=self.take_id,
                                               backing_offset_ms=-5)
        self.assertIn("does not state its mp3 encoder's delay", response.headers["cuckoo-warning"])
        voices = self.call_api("get_mix", take_id=self.take_id, gain_db=quiet_singers)
        for sample, voice, level in zip(samples, array("h", voices[44:]), ramp):
            self.assertAlmostEqual(sample, voice + level / 10, delta=1)

        for body, bearer, expected_text in (
            (backing.getvalue(), "wrong", "not this cluster's API key"),
            (b"not audio" * 9, None, "audio file in the body: its format is not recognized"),
            (bytes(257 << 20), None, "larger than 256 MiB"),
            (None, None, "Content-Type must be an audio type"),
        ):
            response = self.cluster.call_operation("mix_over_backing", body, bearer,
                                                   take_id=self.take_id)
            self.assertIn(expected_text, response.body["error"]["message"])

    def check_credentials(self) -> None:
        credentials: dict[str, dict[str, Any]] = {
            "ApiKey": {},
            "Ticket": {"bearer": self.create_ticket()},
            "InvitationToken": {
                "bearer": self.call_api("create_invitation", room_id=self.room_id)["token"]},
            "UploadToken": {"bearer": self.upload_token},
            "LinkToken": {"token": self.call_api("create_link", take_id=self.take_id)["token"]},
        }
        ids = {"room_id": self.room_id, "take_id": self.take_id, "member_id": self.member_ids[0],
               "user_id": "nobody", "node_id": "mixer-0", "song_id": "0" * 16}
        for operation_id, operation in OPERATIONS.items():
            arguments = {name: ids[name] for name in ids if f"{{{name}}}" in operation["path"]}
            for scheme, credential in credentials.items():
                security = operation.get("security", SPECIFICATION["security"])
                is_accepted = {scheme: []} in security or not security
                if is_accepted and operation_id == "delete_take":
                    continue  # check_erasure() needs the take.
                response = self.cluster.call_operation(operation_id, **arguments, **credential)
                self.assertEqual(response.status != 401, is_accepted, f"{operation_id} {scheme}")

    def check_events(self, cursor: str) -> None:
        types: list[str] = []
        while "room_closed" not in types:
            page = self.call_api("list_events", cursor=cursor, limit=2, wait_s=25)
            self.assertTrue(page["events"])
            types += [event["type"] for event in page["events"]
                      if event["room_id"] == self.room_id and event["type"] != "room_moved"]
            cursor = page["cursor"]
        self.assertEqual(types, [
            "room_created", "member_joined", "member_joined", "song_changed", "member_changed",
            "take_started", "take_stopped", "take_finished", "member_joined", "member_changed",
            "member_removed", "member_joined", "room_closed"])

    def check_erasure(self) -> None:
        stems = [{"take_id": self.take_id, "member_id": member_id} for member_id in self.member_ids]
        positions = {"segment": self.segment, "first_frame_index": 0, "frame_count": 200}
        expected_page = self.call_api("read_frames", **stems[0], **positions)
        self.assertTrue(expected_page["frames"])
        self.call_api("get_stem", **stems[1])
        self.assertEqual(len(self.call_api("list_user_takes", user_id=MARKUP_NAME)["takes"]), 1)
        self.assertEqual(self.call_api("erase_user", user_id=MARKUP_NAME)["erased_take_count"], 1)
        self.assertEqual(self.cluster.call_operation("get_stem", **stems[1]).status, 404)
        self.assertEqual(self.call_api("read_frames", **stems[0], **positions), expected_page)
        self.call_api("delete_take", take_id=self.take_id)
        self.assertEqual(self.cluster.call_operation("get_mix", take_id=self.take_id).status, 404)

    def check_link_hides_user_ids(self) -> None:
        link = {"take_id": self.take_id,
                "token": self.call_api("create_link", take_id=self.take_id)["token"]}
        participants = self.call_api("get_take", **link)["description"]["participants"]
        self.assertEqual([(entry["user_id"], entry["name"]) for entry in participants],
                         [("", "Singer 1"), ("", "Singer 2")])
        stem = self.cluster.call_operation("get_stem", member_id=self.member_ids[0], **link)
        self.assertIn("Singer%201", stem.headers["content-disposition"])

    def check_user_id_is_gone(self, cursor: str) -> None:
        events = self.call_api("list_events", cursor=cursor)["events"]
        self.assertEqual([event["command"]["user_id"] for event in events[1:3]], ["ana", ""])
        paths = [path for path in self.cluster.directory.glob("etcd-*/**/*") if path.is_file()]
        for text, is_expected in ((self.room_id, True), (MARKUP_NAME, False)):
            self.assertEqual(any(text.encode() in path.read_bytes() for path in paths), is_expected)

    def check_retirement(self) -> None:
        def index_nodes() -> dict[str, Any]:
            return {node["id"]: node for node in self.call_api("get_status")["nodes"]}

        nodes = index_nodes()
        os.kill(nodes.pop("store-0")["pid"], signal.SIGKILL)
        wait_until(lambda: index_nodes()["store-0"]["state"] == "down")
        response = self.cluster.call_operation("retire_node", node_id="store-0")
        self.assertIn("drain it first", response.body["error"]["message"])
        wait_until(lambda: self.cluster.call_operation("drain_node", node_id="store-0").body.get(
            "state") == "drained")
        self.call_api("retire_node", node_id="store-0")
        self.assertEqual(list(index_nodes()), list(nodes))


if __name__ == "__main__":
    unittest.main()
