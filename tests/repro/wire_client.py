"""A minimal member that follows docs/protocol.md, and HTTP calls that return their status."""

import base64
import collections
import contextlib
import ctypes
import ctypes.util
import hmac
import http.client
import json
import os
import socket
import struct
import threading
import time
import urllib.parse

import numpy as np
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

import stage

UPLOAD_CONTENT_TYPE = "audio/vnd.cuckoo.upload.v1"
HELLO, WELCOME, UPLINK, DOWNLINK = 0x21, 0x22, 0x23, 0x24
MAX_SEQUENCE = 2**32 - 1

Response = collections.namedtuple("Response", "status body")


def send_request(url, method, path, token, body=None, content_type=None, timeout_s=60):
    """Returns a Response. A JSON body is parsed. A connection error or timeout has status 0."""
    headers = {"Authorization": f"Bearer {token}"} if token else {}
    if content_type:
        headers["Content-Type"] = content_type
    if isinstance(body, dict):
        body = json.dumps(body).encode()
    connection = http.client.HTTPConnection(urllib.parse.urlsplit(url).netloc, timeout=timeout_s)
    try:
        connection.request(method, path, body, headers)
        response = connection.getresponse()
        data = response.read()
        is_json = data and "json" in response.headers.get_content_type()
        return Response(response.status, json.loads(data) if is_json else data)
    except (OSError, http.client.HTTPException) as error:
        return Response(0, repr(error))
    finally:
        connection.close()


def call_backend(cluster, method, path, body=None, coordinator_index=0, timeout_s=60):
    url = cluster.client_urls[coordinator_index]
    return send_request(url, method, path, cluster.api_key, body, timeout_s=timeout_s)


def encode_varints(*values):
    encoded = bytearray()
    for value in values:
        while value >= 0x80:
            encoded.append(value & 0x7F | 0x80)
            value >>= 7
        encoded.append(value)
    return bytes(encoded)


def encode_signed(value):
    return encode_varints(2 * value if value >= 0 else -2 * value - 1)


def encode_bytes_field(number, data):
    return encode_varints(number << 3 | 2, len(data)) + data


def encode_declaration(instance_id, version=1, ranges=()):
    """ranges: (segment, first_frame_index, frame_count) in stamp order."""
    header = b"\x09" + struct.pack("<Q", int(instance_id, 16)) + encode_varints(0x10, version)
    return header + b"".join(
        encode_bytes_field(3, encode_varints(0x08, segment, 0x10, first_index, 0x18, count))
        for segment, first_index, count in ranges
    )


def encode_upload(take_number, runs=(), declaration=None):
    """runs: (segment, first_frame_index, payloads) in stamp order."""
    parts = [encode_varints(0x08, take_number)]
    for segment, first_index, payloads in runs:
        run = encode_varints(0x08, segment, 0x10, first_index)
        run += b"".join(encode_bytes_field(3, payload) for payload in payloads)
        parts.append(encode_bytes_field(2, run))
    if declaration:
        parts.append(encode_bytes_field(3, declaration))
    return b"".join(parts)


def encode_opus(samples):
    """Returns one 64 kbit/s Opus packet (restricted low delay) per 20 ms of samples."""
    library = ctypes.CDLL(ctypes.util.find_library("opus") or "libopus.so.0")
    library.opus_encoder_create.restype = ctypes.c_void_p
    encoder = ctypes.c_void_p(library.opus_encoder_create(stage.SAMPLE_RATE, 1, 2051, None))
    for request, value in ((4002, 64000), (4006, 0), (4042, 1)):  # Bitrate, VBR, no prediction.
        library.opus_encoder_ctl(encoder, request, value)
    buffer, packets = ctypes.create_string_buffer(320), []
    for frame in np.ascontiguousarray(samples, np.float32).reshape(-1, stage.FRAME_SAMPLES):
        pointer = frame.ctypes.data_as(stage.FLOAT_POINTER)
        size = library.opus_encode_float(encoder, pointer, stage.FRAME_SAMPLES, buffer, 320)
        packets.append(buffer.raw[:size])
    library.opus_encoder_destroy(encoder)
    return packets


class HttpMember:
    """One run of an app that has joined over HTTP."""

    def __init__(self, room, user_id, role="singer", ticket=None):
        self.room, self.user_id = room, user_id
        self.urls = room.cluster.client_urls
        self.ticket = ticket or room.create_ticket(user_id, role)
        self.instance_id = os.urandom(8).hex()

        def try_join():
            response = self.send_join()
            if response.status not in (200, 429, 503, 504):
                raise stage.ApiError(f"join of {user_id}: {response}")
            return response.status == 200 and response.body

        self.grant = stage.poll_until(try_join, 30, 0.25)
        self.member_id = self.grant["member"]["id"]

    def send_join(self, coordinator_index=0, **fields):
        body = {"protocol_version": 2, "instance_id": self.instance_id, **fields}
        url = self.urls[coordinator_index]
        return send_request(url, "POST", "/v1/member/join", self.ticket, body)

    def send_command(self, kind, coordinator_index=0, **fields):
        url, body = self.urls[coordinator_index], {"kind": kind, **fields}
        return send_request(url, "POST", "/v1/member/commands", self.ticket, body)

    def send_upload(self, body, coordinator_index=0):
        url, token = self.urls[coordinator_index], self.grant["upload_token"]
        return send_request(url, "POST", "/v1/member/uploads", token, body, UPLOAD_CONTENT_TYPE)


class Reader:
    def __init__(self, data):
        self.data, self.offset = data, 0

    def read_fixed(self, layout):
        (value,) = struct.unpack_from("<" + layout, self.data, self.offset)
        self.offset += struct.calcsize(layout)
        return value

    def read_varint(self):
        byte = self.read_fixed("B")
        return byte if byte < 0x80 else byte & 0x7F | self.read_varint() << 7


class MixerSession:
    """A session of an HttpMember with one mixer. A thread sends a packet every 20 ms."""

    def __init__(self, member, mixer_index=0):
        state = member.grant["state"]
        endpoint = state["placement"]["mixers"][mixer_index]
        host, port = endpoint["media_addresses"][0].rsplit(":", 1)
        self.member, self.mixer_id = member, endpoint["id"]
        self.socket = socket.socket(type=socket.SOCK_DGRAM)
        self.socket.connect((host, int(port)))
        self.epoch = int(state["placement"]["epoch"], 16)
        self.sequence = state["sequence"]
        self.settled_sequence = 0
        self.primary_health = 4
        self.is_streaming = mixer_index == 0
        self.counter = self.saved_end = self.next_serial = 0
        self.clock_offset_s = self.path_token = None
        self.lock = threading.Lock()
        self.is_open = True
        self._open_session()
        threading.Thread(target=self._exchange_packets, daemon=True).start()
        stage.wait_until(lambda: self.clock_offset_s is not None, 5, "the first downlink")

    def _open_session(self):
        grant = self.member.grant
        key, nonce, cookie = base64.b64decode(grant["member_key"]), os.urandom(16), bytes(16)
        room_id, member = int(grant["state"]["room_id"], 16), grant["member"]
        self.socket.settimeout(0.15)
        for _ in range(60):
            hello = struct.pack("<BQI", HELLO, room_id, self.mixer_id)
            hello += struct.pack("<II", member["id"], member["join_sequence"]) + nonce + cookie
            self.socket.send(
                hello + hmac.digest(key, b"cuckoo handshake 1\0" + hello, "sha256")[:16]
            )
            with contextlib.suppress(TimeoutError):
                cookie, self.session_id = struct.unpack_from("<16sI", self.socket.recv(1200), 17)
                if self.session_id:
                    secret = b"cuckoo session 1\0" + nonce + cookie
                    self.cipher = AESGCM(hmac.digest(key, secret, "sha256")[:16])
                    self.socket.setblocking(False)
                    return
        raise TimeoutError(f"mixer {self.mixer_id} opened no session")

    def _exchange_packets(self):
        end_time = time.monotonic() + 1200
        while self.is_open and time.monotonic() < end_time:
            self.send_uplink()
            time.sleep(0.02)
            with contextlib.suppress(OSError):
                while True:
                    self._receive_downlink(self.socket.recv(1200))

    def _receive_downlink(self, datagram):
        if datagram[0] != DOWNLINK:
            return
        with contextlib.suppress(InvalidTag):
            body = Reader(self.cipher.decrypt(datagram[:9] + bytes(3), datagram[9:], None))
            self.epoch = max(self.epoch, body.read_varint() << 32 | body.read_fixed("I"))
            body.read_fixed("B")
            self.sequence = max(self.sequence, body.read_varint())
            body.read_varint(), body.read_varint(), body.read_fixed("H")
            offset_s = body.read_varint() / 1e6 - time.monotonic()
            self.clock_offset_s = max(offset_s, self.clock_offset_s or offset_s)
            self.saved_end = max(self.saved_end, body.read_varint())
            body.read_varint(), body.read_varint(), body.read_varint(), body.read_fixed("B")
            self.path_token = body.read_fixed("Q") if body.read_fixed("B") & 1 else None

    def get_tick(self):
        return int((time.monotonic() + self.clock_offset_s) * stage.FRAME_RATE)

    def send_body(self, body):
        with self.lock, contextlib.suppress(OSError):
            self.counter += 1
            header = struct.pack("<BII", UPLINK, self.session_id, self.counter)
            self.socket.send(header + self.cipher.encrypt(header + bytes(3), body, None))

    def send_uplink(self, frames=(), epoch=None):
        """frames: (serial, tick, (take number, segment, frame index), payload)."""
        epoch, saved_end, token = epoch or self.epoch, self.saved_end, self.path_token
        body = bytes([self.is_streaming]) + encode_varints(epoch >> 32)
        body += struct.pack("<IB", epoch % 2**32, self.primary_health)
        body += encode_varints(self.sequence, self.settled_sequence, saved_end, 0)
        body += b"\0" if token is None else b"\4" + struct.pack("<Q", token)
        body += bytes([len(frames)])
        for serial, tick, stamp, payload in frames:
            body += b"\0" + encode_signed(serial - saved_end)
            body += encode_varints(tick, *stamp, len(payload)) + payload
        self.send_body(body.ljust(0 if token is None else 400, b"\0"))

    def send_numbered_frame(self, tick, stamp, payload):
        self.send_uplink([(self.next_serial, tick, stamp, payload)])
        self.next_serial += 1

    def close(self):
        self.is_open = False
