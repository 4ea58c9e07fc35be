"""A singer that uses only the HTTP API: it joins, and saves its frames by late upload. Needs
libopus."""

import ctypes
import random
import time

import numpy as np

import api_support
import stage

UPLOAD_HEADERS = {"Content-Type": "audio/vnd.cuckoo.upload.v1"}
MAX_UPLOAD_FRAMES = 500
OPUS_APPLICATION_RESTRICTED_LOWDELAY = 2051
OPUS_SET_BITRATE_REQUEST = 4002
OPUS_SET_PREDICTION_DISABLED_REQUEST = 4042


def encode_opus(samples):
    """Returns one Opus packet per 20 ms of samples."""
    library = ctypes.CDLL("libopus.so.0")
    library.opus_encoder_create.restype = ctypes.c_void_p
    encoder = ctypes.c_void_p(
        library.opus_encoder_create(
            stage.SAMPLE_RATE, 1, OPUS_APPLICATION_RESTRICTED_LOWDELAY, None
        )
    )
    library.opus_encoder_ctl(encoder, OPUS_SET_BITRATE_REQUEST, 64000)
    library.opus_encoder_ctl(encoder, OPUS_SET_PREDICTION_DISABLED_REQUEST, 1)
    output, packets = ctypes.create_string_buffer(320), []
    for frame in np.asarray(samples, np.float32).reshape(-1, stage.FRAME_SAMPLES):
        pointer = frame.ctypes.data_as(stage.FLOAT_POINTER)
        size = library.opus_encode_float(encoder, pointer, len(frame), output, len(output))
        packets.append(output.raw[:size])
    library.opus_encoder_destroy(encoder)
    return packets


def encode_varint(value):
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + encode_varint(value >> 7)


def encode_field(number, value):
    """Encodes a protobuf field whose value is an unsigned integer or bytes."""
    if isinstance(value, int):
        return encode_varint(number << 3) + encode_varint(value)
    return encode_varint(number << 3 | 2) + encode_varint(len(value)) + value


class UploadSinger:
    def __init__(self, room, user_id, ticket=None):
        self.room, self.user_id = room, user_id
        self.ticket = ticket or room.create_ticket(user_id)
        self.instance_id = f"{random.getrandbits(64) | 1:016x}"
        body = {"instance_id": self.instance_id, "protocol_version": 2}
        self.grant = room.cluster.call_api("/v1/member/join", body, self.ticket)
        self.member_id = self.grant["member"]["id"]

    def upload_frames(self, take_number, frames):
        """frames is a list of (segment, frame_index, packet) in stamp order."""
        headers = {**UPLOAD_HEADERS, "Authorization": f"Bearer {self.grant['upload_token']}"}
        for start in range(0, len(frames), MAX_UPLOAD_FRAMES):
            runs, previous_stamp = [], None
            for segment, frame_index, packet in frames[start:start + MAX_UPLOAD_FRAMES]:
                if previous_stamp != (segment, frame_index - 1):
                    runs.append(encode_field(1, segment) + encode_field(2, frame_index))
                runs[-1] += encode_field(3, packet)
                previous_stamp = segment, frame_index
            body = encode_field(1, take_number) + b"".join(encode_field(2, run) for run in runs)
            for _ in range(20):
                response = api_support.send_request(
                    self.room.cluster, "POST", "/v1/member/uploads", body, headers
                )
                if response.status not in (0, 429, 503, 504):
                    break
                time.sleep(0.3)
            if response.status != 200 or response.body["refused_ranges"]:
                raise stage.ApiError(f"upload: status {response.status}: {response.body}")
