"""A small client that follows docs/protocol.md and docs/api.md, and shares no code with src/.

It has no audio: the caller supplies each frame's Opus packet and receives the mixes' packets.
"""

import base64
import hmac
import importlib
import json
import os
import random
import socket
import struct
import time
import urllib.request
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Any, NamedTuple

import xxhash
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

room_pb2: Any = importlib.import_module("protocol.room_pb2")  # Generated from room.proto.
capture_pb2: Any = importlib.import_module("protocol.capture_pb2")

TICK_S = 0.02
HELLO, WELCOME, UPLINK, DOWNLINK = 0x21, 0x22, 0x23, 0x24


class Stamp(NamedTuple):
    take_number: int
    segment: int
    frame_index: int


class Mix(NamedTuple):
    stamp: Stamp
    mixed_seats: int
    packet: bytes


@dataclass
class Frame:
    serial: int
    tick: int
    stamp: Stamp
    packet: bytes
    sent_at: float = 0

    def encode(self, is_retransmission: bool, first_unsaved_serial: int) -> bytes:
        fields = (to_unsigned(self.serial - first_unsaved_serial), self.tick, *self.stamp)
        return bytes([is_retransmission]) + encode_varints(*fields, len(self.packet)) + self.packet


def to_unsigned(value: int) -> int:
    return 2 * value if value >= 0 else -2 * value - 1


def encode_varints(*values: int) -> bytes:
    encoded = bytearray()
    for value in values:
        while value >= 0x80:
            encoded.append(value & 0x7F | 0x80)
            value >>= 7
        encoded.append(value)
    return bytes(encoded)


class Reader:
    def __init__(self, data: bytes) -> None:
        self.data = data

    def read_fields(self, layout: str) -> tuple[Any, ...]:
        fields = struct.unpack_from("<" + layout, self.data)
        self.data = self.data[struct.calcsize("<" + layout):]
        return fields

    def read_varint(self) -> int:
        (byte,) = self.read_fields("B")
        return int(byte if byte < 0x80 else byte & 0x7F | self.read_varint() << 7)

    def read_signed(self) -> int:
        code = self.read_varint()
        return code >> 1 ^ -(code & 1)

    def read_bytes(self, length: int | None = None) -> bytes:
        return bytes(self.read_fields(f"{self.read_varint() if length is None else length}s")[0])


def compute_code(key: bytes, label: bytes, data: bytes) -> bytes:
    return hmac.digest(key, label + b"\0" + data, "sha256")[:16]


def make_declaration(instance_id: str, frames: list[Frame]) -> Any:
    declaration = capture_pb2.CaptureDeclaration(instance_id=int(instance_id, 16), version=1)
    next_position = None
    for frame in frames:
        _, segment, frame_index = frame.stamp
        if (segment, frame_index) != next_position:
            declaration.ranges.add(segment=segment, first_frame_index=frame_index)
        declaration.ranges[-1].frame_count += 1
        next_position = (segment, frame_index + 1)
        frame_hash = xxhash.xxh3_64_intdigest(frame.packet, seed=segment << 32 | frame_index)
        declaration.frame_hash_sum = (declaration.frame_hash_sum + frame_hash) % 2**64
    return declaration


@dataclass
class MixerLink:
    """The handshake and the session with one mixer."""

    address: tuple[str, int]
    nonce: bytes = field(default_factory=lambda: os.urandom(16))
    heard_at: float = field(default_factory=time.monotonic)
    cookie: bytes = bytes(16)
    session_id: int = 0
    session_key: bytes = b""
    send_times: list[float] = field(default_factory=lambda: [0.0])  # By counter.
    received_counters: set[int] = field(default_factory=set)
    acknowledged_counter: int = 0
    next_send_time: float = 0
    health: int = 4
    sequence: int = 0
    path_token: int | None = None
    accepted_end: int = 0
    accepted_mask: int = 0


class Client:
    def __init__(self, url: str, ticket: str, capture: Callable[[Stamp], bytes] | None) -> None:
        """`capture` is None for a listener."""
        self.url, self.ticket, self.capture = url, ticket, capture
        self.socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
        self.instance_id = os.urandom(8).hex()
        self.member_key = b""
        self.links: dict[int, MixerLink] = {}
        self.epoch = 0
        self.clock_samples: deque[tuple[float, float]] = deque(maxlen=100)  # (round trip, offset)
        self.alarm_time_ns: int | None = None
        self.alarm_started_at = 0.0
        self.announcements: dict[int, bytes] = {}
        self.last_tick = -1
        self.last_stamp = Stamp(0, 0, -1)
        self.recorded_frames: list[Frame] = []
        self.numbered_frames: list[Frame] = []  # By serial: recorded frames and declarations.
        self.undeclared_takes: dict[int, int | None] = {}  # To the last segment, once stopped.
        self.saved_end = 0
        self.mixes: list[Mix] = []
        self.join_count = 0
        self.join_room()

    def post_json(self, path: str, body: dict[str, Any]) -> Any:
        headers = {"Authorization": f"Bearer {self.ticket}", "Instance-Id": self.instance_id}
        request = urllib.request.Request(self.url + path, json.dumps(body).encode(), headers)
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open(request, timeout=10) as response:
            return json.load(response)

    def send_command(self, kind: str, **fields: Any) -> Any:
        command = {"id": os.urandom(8).hex(), "kind": kind, **fields}
        return self.post_json("/v1/member/commands", command)

    def join_room(self) -> None:
        request = {
            "protocol_version": 2,
            "instance_id": self.instance_id,
            "is_resumption": self.join_count > 0,
            "room_time_ns": int(self.get_room_time() * 1e9),
        }
        grant = self.post_json("/v1/member/join", request)
        self.join_count += 1
        self.upload_token: str = grant["upload_token"]
        self.state: dict[str, Any] = grant["state"]
        self.member: dict[str, Any] = grant["member"]
        self.record_playback(self.state["take_number"])
        member_key = base64.b64decode(grant["member_key"])
        if member_key != self.member_key:
            self.member_key, self.links = member_key, {}
        placement = self.state["placement"]
        addresses = {mixer["id"]: mixer["media_addresses"][0] for mixer in placement["mixers"]}
        self.set_placement(int(placement["epoch"], 16), addresses)
        self.record_progress()

    def record_playback(self, take_number: int) -> None:
        """`take_number` is the room's once its last segment has started."""
        for number, last_segment in self.undeclared_takes.items():
            if number != take_number and last_segment is None:
                self.undeclared_takes[number] = self.state["segments"][-1]["sequence"]
        if take_number != 0 and self.capture is not None:
            self.undeclared_takes[take_number] = None

    def declare_ended_takes(self) -> None:
        for number, last_segment in list(self.undeclared_takes.items()):
            if last_segment is None or self.last_stamp.segment < last_segment:
                continue
            frames = [item for item in self.recorded_frames if item.stamp.take_number == number]
            packet = make_declaration(self.instance_id, frames).SerializeToString()
            self.numbered_frames.append(
                Frame(len(self.numbered_frames), 0, Stamp(number, 0, 0), packet))
            del self.undeclared_takes[number]

    def set_placement(self, epoch: int, addresses: dict[int, str]) -> None:
        links = {}
        for mixer_id, address in addresses.items():
            host, port = address.rsplit(":", 1)
            links[mixer_id] = self.links.get(mixer_id) or MixerLink((host, int(port)))
        self.links = links
        if epoch > self.epoch or self.epoch % 2**32 not in links:
            self.epoch = epoch

    def record_progress(self) -> None:
        self.acknowledged_at = time.monotonic()
        self.rejoin_time = self.acknowledged_at + 1 + random.uniform(0.125, 0.625)
        if self.alarm_time_ns is not None:
            self.alarm_time_ns = None
            for link in self.links.values():
                link.next_send_time = 0

    def get_primary(self) -> MixerLink:
        return self.links[self.epoch % 2**32]

    def get_room_time(self) -> float:
        return time.monotonic() + min(self.clock_samples)[1] if self.clock_samples else 0

    def get_stamp(self, tick: int) -> Stamp:
        started = [item for item in self.state["segments"] if item["start_tick"] <= tick]
        if not started:
            return Stamp(0, 0, 0)
        segment = started[-1]
        frame_index = segment["start_frame_index"] + tick - segment["start_tick"]
        return Stamp(segment["take_number"], segment["sequence"], frame_index)

    def poll_network(self) -> None:
        """Receives and sends what is due. Call it every few milliseconds."""
        while True:
            try:
                self.receive_datagram(self.socket.recv(1200))
            except (InvalidTag, struct.error):
                continue
            except BlockingIOError:
                break
        now = time.monotonic()
        if now > self.rejoin_time:
            self.join_room()
        if self.clock_samples and self.alarm_time_ns is None and now - self.acknowledged_at > 0.05:
            self.alarm_time_ns = int((self.get_room_time() + min(self.clock_samples)[0] / 2) * 1e9)
            self.alarm_started_at = now
        ended_tick = int(self.get_room_time() / TICK_S) - 1
        ticks = range(max(self.last_tick + 1, ended_tick - 2, 0), ended_tick + 1)
        self.last_tick = max(self.last_tick, ended_tick)
        frames = [frame for tick in ticks if (frame := self.capture_frame(tick))]
        self.declare_ended_takes()
        primary = self.get_primary()
        for mixer_id, link in self.links.items():
            is_streaming = (
                link is primary or self.alarm_time_ns is not None or link.health > primary.health
            )
            if now - link.heard_at > 2.5:
                self.links[mixer_id] = MixerLink(link.address)
            elif link.session_id == 0:
                self.send_hello(mixer_id, link)
            elif self.is_alarm_unanswered(link):
                if now - link.send_times[-1] >= 0.1:
                    self.send_uplink(link, is_streaming, [])
            elif (is_streaming and ticks) or now >= link.next_send_time:
                self.send_uplink(link, is_streaming, frames if is_streaming else [])

    def is_alarm_unanswered(self, link: MixerLink) -> bool:
        if self.alarm_time_ns is None or link is self.get_primary():
            return False
        start_time = max(self.alarm_started_at, link.send_times[link.acknowledged_counter])
        return time.monotonic() - start_time > min(self.clock_samples)[0] + 0.3

    def capture_frame(self, tick: int) -> Frame | None:
        stamp = self.get_stamp(tick)
        if stamp[1:] <= self.last_stamp[1:]:
            return None
        self.last_stamp = stamp
        if self.capture is None or self.member["is_muted"] or tick < self.member["first_tick"]:
            return None
        frame = Frame(0, tick, stamp, self.capture(stamp), time.monotonic())
        if stamp.take_number != 0:
            frame.serial = len(self.numbered_frames)
            self.numbered_frames.append(frame)
            self.recorded_frames.append(frame)
        return frame

    def send_hello(self, mixer_id: int, link: MixerLink) -> None:
        if time.monotonic() < link.next_send_time:
            return
        link.next_send_time = time.monotonic() + 0.15
        hello = struct.pack("<BQI", HELLO, int(self.state["room_id"], 16), mixer_id)
        hello += struct.pack("<II", self.member["id"], self.member["join_sequence"])
        hello += link.nonce + link.cookie
        hello += compute_code(self.member_key, b"cuckoo handshake 1", hello)
        self.socket.sendto(hello, link.address)

    def select_retransmissions(self, link: MixerLink) -> list[Frame]:
        first_serial = max(self.saved_end, link.accepted_end)
        frames = [
            frame
            for frame in self.numbered_frames[first_serial:link.accepted_end + 64]
            if not link.accepted_mask >> (frame.serial - link.accepted_end) & 1
            and frame.sent_at < link.send_times[link.acknowledged_counter]
        ][:2]
        for frame in frames:
            frame.sent_at = time.monotonic()
        return frames

    def send_uplink(self, link: MixerLink, is_streaming: bool, live_frames: list[Frame]) -> None:
        frames = [frame.encode(False, self.saved_end) for frame in live_frames]
        if link is self.get_primary():
            frames += [item.encode(True, self.saved_end)
                       for item in self.select_retransmissions(link)]
        unsaved = self.numbered_frames[self.saved_end:]
        unsaved_segments = [frame.stamp.segment or frame.stamp.take_number for frame in unsaved]
        settled_sequence = min([self.last_stamp.segment, *self.undeclared_takes, *unsaved_segments])
        flags = is_streaming | (self.capture is not None and not self.member["is_muted"]) << 1
        if self.alarm_time_ns is not None and not self.is_alarm_unanswered(link):
            flags |= (link.send_times[link.acknowledged_counter] >= self.alarm_started_at) << 4
        relayed = self.announcements.get(link.sequence + 1)
        optional_fields = [
            None if self.alarm_time_ns is None else encode_varints(self.alarm_time_ns // 1000),
            None,
            None if link.path_token is None else struct.pack("<Q", link.path_token),
            None,
            relayed and encode_varints(len(relayed)) + relayed,
        ]
        presence = sum(1 << bit for bit, value in enumerate(optional_fields) if value)

        body = bytes([flags]) + encode_varints(self.epoch >> 32)
        body += struct.pack("<IB", self.epoch % 2**32, self.get_primary().health)
        body += encode_varints(self.state["sequence"], settled_sequence, self.saved_end, 0)
        body += bytes([presence]) + b"".join(value for value in optional_fields if value)
        body += bytes([len(frames)]) + b"".join(frames)
        header = struct.pack("<BII", UPLINK, link.session_id, len(link.send_times))
        padded_body = body.ljust(400 if presence & 0b101 else 0, b"\0")
        sealed = AESGCM(link.session_key).encrypt(header + bytes(3), padded_body, None)
        link.send_times.append(time.monotonic())
        link.next_send_time = time.monotonic() + (1 if self.clock_samples else TICK_S)
        self.socket.sendto(header + sealed, link.address)

    def receive_datagram(self, datagram: bytes) -> None:
        kind, session_id, counter = struct.unpack_from("<BII", datagram)
        for link in list(self.links.values()):
            if kind == WELCOME and link.session_id == 0 and datagram[1:17] == link.nonce:
                code = compute_code(self.member_key, b"cuckoo handshake 1", datagram[:37])
                if hmac.compare_digest(datagram[37:], code):
                    link.cookie, link.session_id = struct.unpack_from("<16sI", datagram, 17)
                    secret = link.nonce + link.cookie
                    link.session_key = compute_code(self.member_key, b"cuckoo session 1", secret)
                    link.next_send_time = 0
            elif kind == DOWNLINK and link.session_id == session_id != 0:
                body = AESGCM(link.session_key).decrypt(datagram[:9] + bytes(3), datagram[9:], None)
                if counter not in link.received_counters:
                    link.received_counters.add(counter)
                    self.receive_downlink(link, Reader(body))

    def receive_downlink(self, link: MixerLink, body: Reader) -> None:
        link.heard_at = time.monotonic()
        epoch = body.read_varint() << 32 | body.read_fields("I")[0]
        (link.health,) = body.read_fields("B")
        link.sequence, counter, hold_us = body.read_varint(), body.read_varint(), body.read_signed()
        body.read_fields("H")  # Received bytes.
        room_us, saved_end = body.read_varint(), body.read_varint()
        link.accepted_end, link.accepted_mask = saved_end + body.read_signed(), body.read_varint()
        body.read_signed()  # Saved run end.
        _, flags = body.read_fields("BB")
        link.path_token = body.read_fields("Q")[0] if flags & 1 else None
        self.saved_end = max(self.saved_end, saved_end)
        if epoch > self.epoch and epoch % 2**32 in self.links:
            self.epoch = epoch
        if counter > link.acknowledged_counter:
            link.acknowledged_counter = counter
            if link is self.get_primary():
                self.record_progress()
                round_trip = link.heard_at - link.send_times[counter] - hold_us / 1e6
                offset = room_us / 1e6 + round_trip / 2 - link.heard_at
                self.clock_samples.append((round_trip, offset))
        announcements = Reader(body.read_bytes() if flags & 2 else b"")
        while announcements.data:
            entry = announcements.read_bytes(announcements.read_fields("H")[0])
            event = room_pb2.RoomEvent.FromString(entry[16:])
            if event.sequence == self.state["sequence"] + 1:
                self.announcements[event.sequence] = struct.pack("<H", len(entry)) + entry
                self.apply_event(event)
        for _ in range(body.read_fields("B")[0]):
            body.read_fields("B")  # Flags.
            _, take_number, segment, frame_index, _ = [body.read_varint() for _ in range(5)]
            mixed_seats, _ = body.read_fields("BB")
            for _ in range(3):  # The deadlines and the suggested lead.
                body.read_signed()
            mix = Mix(Stamp(take_number, segment, frame_index), mixed_seats, body.read_bytes())
            if not self.mixes or mix.stamp[1:] > self.mixes[-1].stamp[1:]:
                self.mixes.append(mix)

    def apply_event(self, event: Any) -> None:
        """Updates the parts of the state that this client reads."""
        self.state["sequence"] = event.sequence
        if event.HasField("segment"):
            names = event.segment.DESCRIPTOR.fields_by_name
            self.state["segments"].append({name: getattr(event.segment, name) for name in names})
        command = event.command
        if command.kind in (room_pb2.COMMAND_PLAY, room_pb2.COMMAND_STOP, room_pb2.COMMAND_CLOSE):
            self.record_playback(event.segment.take_number)
        if command.kind == room_pb2.COMMAND_PLACE:
            addresses = {mixer.id: mixer.media_addresses[0] for mixer in event.placement.mixers}
            self.set_placement(event.placement.epoch, addresses)
        if command.kind == room_pb2.COMMAND_SET_MUTED and command.user_id == self.member["user_id"]:
            self.member["is_muted"] = command.flag
        if command.kind == room_pb2.COMMAND_SEAL_TAKE:
            unsaved = self.numbered_frames[self.saved_end:]
            if any(frame.stamp.take_number == command.take_number for frame in unsaved):
                raise RuntimeError(f"take {command.take_number} was sealed with unsaved frames")
