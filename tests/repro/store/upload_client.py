"""A singer that sends all of its frames by the late upload route of docs/protocol.md."""

import concurrent.futures
import contextlib
import random
import time

import stage

UPLOAD_CONTENT_TYPE = "audio/vnd.cuckoo.upload.v1"
PROTOCOL_VERSION = 2
CONCURRENT_ROOM_COUNT = 350


def encode_varint(value):
    output = bytearray()
    while value > 127:
        output.append(value & 127 | 128)
        value >>= 7
    return bytes(output + bytes([value]))


def encode_field(number, value):
    if isinstance(value, int):
        return encode_varint(number << 3) + encode_varint(value)
    return encode_varint(number << 3 | 2) + encode_varint(len(value)) + value


class UploadingSinger:
    def __init__(self, room, user_id):
        self.room, self.user_id = room, user_id
        self.ticket = room.create_ticket(user_id)
        self.instance_id = random.getrandbits(63) + 1
        request = {"instance_id": f"{self.instance_id:016x}", "protocol_version": PROTOCOL_VERSION}
        grant = room.cluster.call_api("/v1/member/join", request, self.ticket)
        self.member_id, self.upload_token = grant["member"]["id"], grant["upload_token"]

    def upload_frames(self, first_frame_index, payloads):
        """Uploads to the take's first segment. Returns the HTTP status and the body."""
        take_number = int(self.room.take_id.split("-")[1])
        run = encode_field(1, take_number) + encode_field(2, first_frame_index)
        run += b"".join(encode_field(3, payload) for payload in payloads)
        body = encode_field(1, take_number) + encode_field(2, run)
        return self.room.cluster.send_request(
            "POST", "/v1/member/uploads", body, self.upload_token, UPLOAD_CONTENT_TYPE
        )

    def leave_room(self):
        with contextlib.suppress(stage.ApiError):  # On a slow host the seat can have timed out.
            self.room.send_command("leave", user_id=self.user_id, flag=True)


def record_uploaded_take(cluster, frame_count=250, singer_count=8):
    """Returns a closed room. Its `frames` are those of its take, in the order of read_frames()."""

    def try_creation():
        status, body = cluster.send_request("POST", "/v1/rooms", {"seat_count": singer_count})
        return status in (200, 201) and body["room_id"]

    room = stage.Room(cluster, stage.wait_until(try_creation, 30, "the admission of a room"))
    room.singers = [UploadingSinger(room, f"{room.id}-{index}") for index in range(singer_count)]
    segment = room.send_command("play")["sequence"]
    room.take_id, room.frames = f"{room.id}-{segment}", []
    time.sleep(1 + frame_count / stage.FRAME_RATE)
    for singer in room.singers:
        for first_index in range(0, frame_count, 500):
            count = min(500, frame_count - first_index)
            payloads = [b"\xf8" + random.randbytes(319) for _ in range(count)]
            for _ in range(20):
                status, body = singer.upload_frames(first_index, payloads)
                if status == 200:
                    break
                time.sleep(1)
            if status != 200 or body["refused_ranges"]:
                raise RuntimeError(f"an upload to take {room.take_id} got {status}: {body}")
            room.frames += [
                (singer.member_id, segment, first_index + offset, payload)
                for offset, payload in enumerate(payloads)
            ]
        singer.leave_room()
    room.send_command("close")
    time.sleep(1.5)
    room.wait_for_take()
    return room


def record_many_takes(cluster, take_count, frame_count):
    """Returns rooms with one finished take of two singers each. `frames` has only the last
    frame."""

    def record_take(index):
        if index < CONCURRENT_ROOM_COUNT:
            time.sleep(index * 0.02)
        room = record_uploaded_take(cluster, frame_count, singer_count=2)
        room.frames = room.frames[-1:]
        return room

    with concurrent.futures.ThreadPoolExecutor(CONCURRENT_ROOM_COUNT) as executor:
        return list(executor.map(record_take, range(take_count)))


def list_read_errors(cluster, rooms):
    """Reads the last frame of each room's take. Returns the errors by take id."""

    def get_read_error(room):
        member_id, segment, frame_index, _ = room.frames[-1]
        query = f"segment={segment}&first_frame_index={frame_index}&frame_count=1"
        path = f"/v1/takes/{room.take_id}/stems/{member_id}/frames?{query}"
        status, body = cluster.send_request("GET", path)
        return status != 200 and f"{status} {body['error']['code']}: {body['error']['message']}"

    with concurrent.futures.ThreadPoolExecutor(32) as executor:
        errors = executor.map(get_read_error, rooms)
        return {room.take_id: error for room, error in zip(rooms, errors) if error}
