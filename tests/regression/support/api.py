"""Clients of the HTTP API: a backend's view of a room, and a member who sings by uploads."""

import http.client
import json
import os
import urllib.parse
from typing import Any, NamedTuple

import xxhash

from .polling import poll_until, wait_until

FRAME_RATE = 50
UPLOAD_HEADERS = {"Content-Type": "audio/vnd.cuckoo.upload.v1"}
NO_RESPONSE = 0
# docs/api.md tells a client to repeat the request after these.
TRANSIENT_STATUSES = (NO_RESPONSE, 429, 503, 504)


class Response(NamedTuple):
    status: int
    body: Any  # Parsed if it is JSON. For NO_RESPONSE, the exception.
    headers: dict


def send_request(url, method="GET", body=None, headers=None, timeout_s=60):
    parts = urllib.parse.urlsplit(url)
    target = parts.path + (f"?{parts.query}" if parts.query else "")
    payload = json.dumps(body) if isinstance(body, dict) else body
    connection = http.client.HTTPConnection(parts.netloc, timeout=timeout_s)
    try:
        connection.request(method, target, payload, headers or {})
        reply = connection.getresponse()
        content = reply.read()
    except (OSError, http.client.HTTPException) as error:
        return Response(NO_RESPONSE, error, {})
    finally:
        connection.close()
    is_json = content and "json" in reply.headers.get_content_type()
    reply_headers = {name.lower(): value for name, value in reply.getheaders()}
    return Response(reply.status, json.loads(content) if is_json else content, reply_headers)


class ApiClient:
    def __init__(self, urls, api_key):
        self.urls, self.api_key = urls, api_key

    def send_request(self, method, path, body=None, token=None, headers=None, coordinator_index=0,
                     **options):
        """token replaces the API key. With an empty one, the request has no credential."""
        if token != "":
            headers = {"Authorization": f"Bearer {token or self.api_key}", **(headers or {})}
        return send_request(self.urls[coordinator_index] + path, method, body, headers, **options)

    def get_final_response(self, method, path, body=None, headers=None, **options):
        """Repeats a request, with one Idempotency-Key, for as long as its status is transient."""
        headers = {"Idempotency-Key": os.urandom(8).hex(), **(headers or {})}
        responses = []

        def has_final_status():
            responses.append(self.send_request(method, path, body, headers=headers, **options))
            return responses[-1].status not in TRANSIENT_STATUSES

        poll_until(has_final_status, interval_s=0.25)
        return responses[-1]

    def call(self, method, path, body=None, **options):
        """Returns the body of a request that must succeed."""
        response = self.get_final_response(method, path, body, **options)
        if not 200 <= response.status < 300:
            raise RuntimeError(f"{method} {path} returned {response.status}: {response.body}")
        return response.body


class Room:
    """take_id and take_number are those of the last start_take()."""

    def __init__(self, api, **settings):
        self.api = api
        self.id = api.call("POST", "/v1/rooms", {"seat_count": 4, **settings})["room_id"]
        self.path = f"/v1/rooms/{self.id}"
        self.take_id = self.take_number = None

    def get_state(self):
        return self.api.call("GET", self.path)

    def find_member(self, user_id):
        members = self.get_state()["members"]
        return next((member for member in members if member["user_id"] == user_id), None)

    def create_ticket(self, user_id, role="singer"):
        body = {"user_id": user_id, "role": role}
        return self.api.call("POST", f"{self.path}/tickets", body)["ticket"]

    def send_command(self, kind, **fields):
        return self.api.call("POST", f"{self.path}/commands", {"kind": kind, **fields})

    def start_take(self):
        self.take_number = self.send_command("play")["sequence"]
        self.take_id = f"{self.id}-{self.take_number}"

    def wait_for_position(self, frame_index):
        """Also returns once the take has stopped."""

        def has_passed():
            state = self.get_state()
            position = state.get("frame_index", -1)  # Absent while the room is unreachable.
            return state.get("take_id") != self.take_id or position >= frame_index

        wait_until(has_passed, f"song position {frame_index}")

    def wait_for_take(self, is_complete=False):
        """Returns the take once it is finished and, with is_complete, complete."""

        def find_take():
            status, take, _ = self.api.send_request("GET", f"/v1/takes/{self.take_id}")
            is_finished = status == 200 and take["state"] == "finished"
            return is_finished and (take["is_complete"] or not is_complete) and take

        state = "complete" if is_complete else "finished"
        return wait_until(find_take, f"take {self.take_id} to be {state}", interval_s=0.25)

    def record_take(self, user_id="ann", frame_count=FRAME_RATE):
        """Returns a finished take of one singer's uploaded frames."""
        singer = UploadingSinger(self, user_id)
        self.start_take()
        singer.upload_frames(frame_count)
        singer.leave_room()
        self.send_command("stop")
        return self.wait_for_take()


def count_frames(take):
    return sum(stem["frame_count"] for stem in take["stems"])


def encode_varint(value):
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + encode_varint(value >> 7)


def encode_field(number, value):
    """Encodes a protobuf field whose value is an unsigned integer or bytes."""
    if isinstance(value, int):
        return encode_varint(number << 3) + encode_varint(value)
    return encode_varint(number << 3 | 2) + encode_varint(len(value)) + value


def encode_fixed_field(number, value):
    return encode_varint(number << 3 | 1) + value.to_bytes(8, "little")


def encode_upload(take_number, first_frame_index, payloads):
    """Encodes consecutive frames of the take's first segment."""
    run = encode_field(1, take_number) + encode_field(2, first_frame_index)
    run += b"".join(encode_field(3, payload) for payload in payloads)
    return encode_field(1, take_number) + encode_field(2, run)


def make_payloads(frame_count):
    """Returns random Opus packets of 20 ms at 64 kbit/s."""
    return [b"\xf8" + os.urandom(159) for _ in range(frame_count)]


def make_join_request():
    return {"protocol_version": 2, "instance_id": os.urandom(8).hex()}


class UploadingSinger:
    """A singer who uses only HTTP, so the room frees the seat after a minute."""

    def __init__(self, room, user_id):
        self.room, self.ticket = room, room.create_ticket(user_id)
        request = make_join_request()
        self.instance_id = request["instance_id"]
        self.grant = room.api.call("POST", "/v1/member/join", request, token=self.ticket)
        self.frame_count = self.frame_hash_sum = 0

    def upload_frames(self, frame_count):
        """Saves the next frame_count frames, once the song has passed them."""
        self.room.wait_for_position(self.frame_count + frame_count)
        self.upload_payloads(make_payloads(frame_count))

    def upload_payloads(self, payloads):
        """Saves payloads as the next frames, whose positions the song must have passed."""
        self._send_upload(encode_upload(self.room.take_number, self.frame_count, payloads))
        for payload in payloads:
            seed = self.room.take_number << 32 | self.frame_count
            self.frame_hash_sum += xxhash.xxh3_64_intdigest(payload, seed=seed)
            self.frame_count += 1

    def declare_frames(self):
        """Declares that the uploaded frames are all that were captured."""
        number = self.room.take_number
        frame_range = encode_field(1, number) + encode_field(3, self.frame_count)
        declaration = (encode_fixed_field(1, int(self.instance_id, 16)) + encode_field(2, 1) +
                       (encode_field(3, frame_range) if self.frame_count else b"") +
                       encode_fixed_field(4, self.frame_hash_sum % 2**64))
        self._send_upload(encode_field(1, number) + encode_field(3, declaration))

    def _send_upload(self, body):
        reply = self.room.api.call("POST", "/v1/member/uploads", body, headers=UPLOAD_HEADERS,
                                   token=self.grant["upload_token"])
        if reply["refused_ranges"]:
            raise RuntimeError(f"the upload to take {self.room.take_id} was refused: {reply}")

    def leave_room(self):
        """The flag says that every frame is saved, so the take does not wait for this singer."""
        self.room.api.call("POST", "/v1/member/commands", {"kind": "leave", "flag": True},
                           headers={"Instance-Id": self.instance_id}, token=self.ticket)
