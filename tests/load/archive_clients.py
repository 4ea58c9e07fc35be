"""The clients of record_archive_history.py. They record each request with its response."""

import base64
import contextlib
import hashlib
import hmac
import http.server
import itertools
import json
import random
import threading
import time
import zlib

from archive_history import BLOCK_BYTES, make_packet
from support.api import FRAME_RATE, ApiClient, Room, UploadingSinger

REQUEST_TIMEOUT_S = 10
ACTIVE_USER_COUNT = 24
LATE_UPLOAD_FRAME_COUNT = 10
RENDITION_FORMATS = ("m4a", "mp3", "opus", "flac", "wav")


def make_range_header(block_index):
    return {"Range": f"bytes={block_index * BLOCK_BYTES}-{(block_index + 1) * BLOCK_BYTES - 1}"}


class RecordingApi(ApiClient):
    """Sends each attempt to a random coordinator."""

    def __init__(self, testbed, generator):
        super().__init__(testbed.api.urls, testbed.api.api_key)
        self.testbed, self.generator = testbed, generator

    def send_request(self, method, path, body=None, token=None, headers=None, **_):
        index = self.generator.randrange(len(self.urls))
        start_time = time.monotonic()
        response = super().send_request(method, path, body, token, headers, index,
                                        timeout_s=REQUEST_TIMEOUT_S)
        fields = {"body": response.body} if isinstance(response.body, dict) else {}
        if isinstance(response.body, bytes) and path.startswith("/share"):
            fields = {"text": response.body.decode().partition("</head>")[0]}
        elif isinstance(response.body, bytes):
            fields = {"range": response.headers.get("content-range"), "block_hashes": [
                zlib.crc32(response.body[offset:offset + BLOCK_BYTES])
                for offset in range(0, len(response.body), BLOCK_BYTES)]}
        self.testbed.record(
            "call", start=start_time, method=method, path=path, coordinator=index,
            request=body if isinstance(body, dict) else None, status=response.status,
            if_match=(headers or {}).get("If-Match"), etag=response.headers.get("etag"),
            is_refused=isinstance(response.body, ConnectionRefusedError), **fields)
        return response


class Take:
    def __init__(self, room, singers, end_frame_index):
        self.id, self.path = room.take_id, f"/v1/takes/{room.take_id}"
        self.room, self.singers, self.end_frame_index = room, singers, end_frame_index
        self.upload_locks = {user_id: threading.Lock() for user_id in singers}
        self.links = []
        self.mix_numbers = itertools.count(11)  # No automatic fade has these values.


class Clients:
    """Each public method is one action. It raises RuntimeError or TimeoutError if it gives up."""

    def __init__(self, testbed, seed, song):
        self.testbed, self.song = testbed, song
        self.generator = random.Random(seed)
        self.api = RecordingApi(testbed, self.generator)
        self.user_numbers = itertools.count()
        self.user_ids = [self._make_user_id() for _ in range(ACTIVE_USER_COUNT)]
        # They are never erased, so that old takes keep a singer and their lists grow.
        self.permanent_user_ids = self.user_ids[:ACTIVE_USER_COUNT // 4]
        self.takes = []
        self.feed_cursor = ""

    def _make_user_id(self):
        return f"user-{next(self.user_numbers):05}"

    def _choose_take(self):
        """Most requests go to the takes that are being sealed, copied and moved."""
        return self.generator.choice(self.takes[-self.generator.choice((2, 8, 8, 30, 10**6)):])

    def _upload_frames(self, take, user_id, frame_count):
        singer = take.singers[user_id]
        first_index = singer.frame_count
        end_index = min(first_index + frame_count, take.end_frame_index)
        fields = {"take": take.id, "user": user_id, "end_index": end_index}
        if first_index < end_index:
            self.testbed.record("upload_start", **fields)
            singer.upload_payloads(
                [make_packet(take.id, user_id, index) for index in range(first_index, end_index)])
            self.testbed.record("upload_end", **fields)

    def record_take(self):
        """Leaves the second half of each stem to upload_late_frames()."""
        room = Room(self.api)
        try:
            if self.generator.random() < 0.5:
                room.send_command("set_song", song=self.song)
            singers = {}
            for user_id in self.generator.sample(self.user_ids, self.generator.randint(2, 3)):
                singers[user_id] = UploadingSinger(room, user_id)
                self.testbed.record("join", room=room.id, user=user_id,
                                    member=singers[user_id].grant["member"]["id"])
            room.start_take()
            duration_s = self.generator.choice((2, 3, 6, 11))
            time.sleep(duration_s)
            take = Take(room, singers, duration_s * FRAME_RATE - 40)
            room.wait_for_position(take.end_frame_index)
            # An incomplete take is copied, but stays on the stores.
            is_complete = self.generator.random() < 0.75
            for user_id, singer in singers.items():
                self._upload_frames(take, user_id, take.end_frame_index // 2)
                if is_complete:
                    singer.declare_frames()
                singer.leave_room()
            room.send_command("stop")
            self.takes.append(take)
        finally:
            room.send_command("close")

    def upload_late_frames(self, take=None):
        take = take or self._choose_take()
        user_id = self.generator.choice(list(take.singers))
        with take.upload_locks[user_id]:
            self._upload_frames(take, user_id, LATE_UPLOAD_FRAME_COUNT)

    def create_link(self, take=None):
        take = take or self._choose_take()
        body = {"is_permanent": self.generator.random() < 0.5,
                "is_limited_to_mix": self.generator.random() < 0.3}
        if self.generator.random() < 0.5:
            body["user_id"] = self.generator.choice(list(take.singers))
        take.links.append(self.api.call("POST", f"{take.path}/links", body))

    def _choose_token(self, take):
        """Returns a link's token, or None for the API key."""
        if not take.links or self.generator.random() < 0.4:
            return None
        link = self.generator.choice(take.links)
        return link.get(self.generator.choice(("token", "participant_token")), link["token"])

    def _send_take_request(self, method, take, suffix, token, **options):
        if token:
            suffix += f"{'&' if '?' in suffix else '?'}token={token}"
        return self.api.send_request(method, take.path + suffix, token=token and "", **options)

    def revoke_links(self, take=None):
        take = take or self._choose_take()
        body = {"revokes_all": True}
        if take.links and self.generator.random() < 0.7:
            body = {"token": self.generator.choice(take.links)["token"]}
        self.api.call("POST", f"{take.path}/revocations", body)
        self.read_take(take)

    def save_mix(self, take=None):
        """A mix is identified by its fade_out_ms."""
        take = take or self._choose_take()
        token = self._choose_token(take)
        status, saved_mix, _ = self._send_take_request("GET", take, "/saved-mix", token)
        if status == 200:
            self._send_take_request("PUT", take, "/saved-mix", token,
                                    body={"fade_out_ms": next(take.mix_numbers)},
                                    headers={"If-Match": saved_mix["etag"]})
            self._send_take_request("GET", take, "/saved-mix", token)

    def delete_take(self, take=None):
        take = take or self._choose_take()
        self.api.call("DELETE", take.path)
        self.read_take(take)

    def erase_user(self, take=None):
        take = take or self._choose_take()
        user_id = self.generator.choice(list(take.singers))
        if user_id in self.permanent_user_ids:
            return
        with contextlib.suppress(ValueError):
            self.user_ids[self.user_ids.index(user_id)] = self._make_user_id()
        for _ in range(15):
            if self.api.call("DELETE", f"/v1/users/{user_id}")["is_complete"]:
                self.read_take(take)
                self.list_takes(f"/v1/users/{user_id}/takes")
                return
            time.sleep(1)

    def read_take(self, take=None):
        take = take or self._choose_take()
        choose, token = self.generator.choice, self._choose_token(take)
        member_id = choose(list(take.singers.values())).grant["member"]["id"]
        revision = choose(("", "", "", "&revision=1", "&revision=2"))
        raw_format = choose(("wav", "flac", "opus"))
        suffixes = [
            "", "", revision.replace("&", "?"), "/saved-mix", "/rendition/description",
            f"/stems/{member_id}?format={raw_format}{revision}",
            f"/mix?format={raw_format}{revision}",
            *[f"/rendition?format={choose(RENDITION_FORMATS)}{revision}"] * 2,
            "/link" if token else f"/stems/{member_id}/frames?segment={take.room.take_number}"
            f"&first_frame_index={self.generator.randrange(take.end_frame_index)}&frame_count=5"]
        suffix = choose(suffixes)
        # A player seeks in a file, and each request can reach another coordinator.
        for _ in range(3 if "format" in suffix else 1):
            headers = make_range_header(choose((0, 1, 2, 9))) if choose((0, 1)) else {}
            self._send_take_request("GET", take, suffix, token, headers=headers)

    def read_share_page(self):
        take = self._choose_take()
        if take.links:
            self.api.send_request("GET", self.generator.choice(take.links)["share_path"], token="")

    def list_takes(self, path=None):
        take = self._choose_take()
        path = path or self.generator.choice([
            "/v1/takes", *[f"{take.room.path}/takes"] * 4,
            *[f"/v1/users/{user_id}/takes" for user_id in take.singers]])
        query = f"?limit={40 if path == '/v1/takes' else self.generator.choice((3, 20))}"
        start_time, entries, page_query = time.monotonic(), [], ""
        while True:
            page = self.api.call("GET", path + query + page_query)
            entries += [[entry["take_id"], entry["started_unix_ms"]] for entry in page["takes"]]
            if "next_page_token" not in page:
                return self.testbed.record("listing", start=start_time, path=path, entries=entries)
            page_query = f"&page_token={page['next_page_token']}"

    def choose_concurrent_actions(self):
        """Returns a take, and actions that are to run on it at once."""
        writes = [self.save_mix, self.upload_late_frames, self.revoke_links, self.create_link]
        actions = [self.read_take] * 4 + [self.save_mix] * 2 + self.generator.choices(writes, k=3)
        removal = self.generator.choice([self.delete_take, self.erase_user, self.read_take])
        return self._choose_take(), [*actions, removal]

    def read_feed(self):
        query = f"?cursor={self.feed_cursor}&wait_s=1" if self.feed_cursor else ""
        status, page, _ = self.api.send_request("GET", f"/v1/events{query}")
        if status in (200, 409):
            self.feed_cursor = page.get("cursor", "")

    def audit_take(self, take):
        """Reads the take, its mix, rendition and links. Returns True if it has every upload."""
        status, body, _ = self.api.get_final_response("GET", take.path)
        self.api.get_final_response("GET", f"{take.path}/saved-mix")
        self.api.get_final_response(
            "GET", f"{take.path}/rendition?format=wav", headers=make_range_header(2))
        for link in take.links:
            self.api.get_final_response("GET", f"{take.path}/link?token={link['token']}", token="")
        frame_counts = {singer.grant["member"]["id"]: singer.frame_count
                        for singer in take.singers.values()}
        return status != 200 or body["state"] == "finished" and all(
            stem["frame_count"] >= frame_counts[stem["member_id"]] for stem in body["stems"])


class WebhookReceiver(http.server.ThreadingHTTPServer):
    """Answers with 500 while is_failing."""

    request_queue_size = 512
    is_failing = False

    def __init__(self, testbed, port, secret):
        super().__init__(("127.0.0.1", port), WebhookHandler)
        self.testbed, self.secret = testbed, secret
        self.last_request_time = time.monotonic()
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def handle_error(self, request, client_address):
        """A sender can be killed during a request."""


class WebhookHandler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def do_POST(self):
        body = self.rfile.read(int(self.headers["content-length"]))
        message_id, timestamp = self.headers["webhook-id"], self.headers["webhook-timestamp"]
        digest = hmac.digest(
            self.server.secret, f"{message_id}.{timestamp}.".encode() + body, hashlib.sha256)
        is_acknowledged = not self.server.is_failing
        self.server.last_request_time = time.monotonic()
        self.server.testbed.record(
            "webhook", id=message_id, body=json.loads(body), is_acknowledged=is_acknowledged,
            start=int(timestamp) - time.time() + time.monotonic(),
            is_signed=f"v1,{base64.b64encode(digest).decode()}" in
            self.headers["webhook-signature"].split())
        self.send_response(200 if is_acknowledged else 500)
        self.send_header("Content-Length", "0")
        self.end_headers()

    def log_message(self, *_):
        """The history has each request."""
