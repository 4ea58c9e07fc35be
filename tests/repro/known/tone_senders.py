"""Members that talk in tones with chosen libopus settings, and a listener that measures them."""

import ctypes
import time

import numpy as np

import stage
import wire_client

TONE_AMPLITUDE = 0.08
OPUS_APPLICATION_VOIP, OPUS_APPLICATION_RESTRICTED_LOWDELAY = 2048, 2051
OPUS_SET_BITRATE, OPUS_SET_VBR, OPUS_SET_BANDWIDTH, OPUS_SET_PREDICTION_DISABLED = (
    4002,
    4006,
    4008,
    4042,
)
OPUS_BANDWIDTH_WIDEBAND, OPUS_BANDWIDTH_FULLBAND = 1103, 1105
FULLBAND_SETTINGS = {
    OPUS_SET_BITRATE: 64000,
    OPUS_SET_VBR: 0,
    OPUS_SET_BANDWIDTH: OPUS_BANDWIDTH_FULLBAND,
}
PROFILES = {
    "standard": (
        OPUS_APPLICATION_RESTRICTED_LOWDELAY,
        {**FULLBAND_SETTINGS, OPUS_SET_PREDICTION_DISABLED: 1},
    ),
    "predictive": (OPUS_APPLICATION_RESTRICTED_LOWDELAY, FULLBAND_SETTINGS),
    "wideband": (
        OPUS_APPLICATION_VOIP,
        {OPUS_SET_BITRATE: 32000, OPUS_SET_BANDWIDTH: OPUS_BANDWIDTH_WIDEBAND},
    ),
}
LEAD_TICKS = 6


def encode_tone(frequency_hz, profile):
    """Returns one second of packets, which can be looped."""
    library, (application, settings) = ctypes.CDLL("libopus.so.0"), PROFILES[profile]
    library.opus_encoder_create.restype = ctypes.c_void_p
    encoder = ctypes.c_void_p(library.opus_encoder_create(stage.SAMPLE_RATE, 1, application, None))
    for request, value in settings.items():
        library.opus_encoder_ctl(encoder, request, value)
    buffer, packets = ctypes.create_string_buffer(320), []
    for frame in stage.make_tone(2, frequency_hz, TONE_AMPLITUDE).reshape(-1, stage.FRAME_SAMPLES):
        pointer = frame.ctypes.data_as(stage.FLOAT_POINTER)
        size = library.opus_encode_float(encoder, pointer, stage.FRAME_SAMPLES, buffer, len(buffer))
        packets.append(buffer.raw[:size])
    library.opus_encoder_destroy(encoder)
    return packets[stage.FRAME_RATE:]


def join_members(room, sender_count, profile, has_listener=True):
    """Sets room.listener, and room.senders to a list of (session, frequency_hz, packets)."""
    room.listener = has_listener and room.join_phone("listener", role="listener")
    room.senders = []
    for frequency_hz in range(400, 400 + 300 * sender_count, 300):
        session = wire_client.MixerSession(wire_client.HttpMember(room, f"sender-{frequency_hz}"))
        session.close()  # Ends only its thread: count_audible_voices sends for all sessions.
        room.senders.append((session, frequency_hz, encode_tone(frequency_hz, profile)))


def count_audible_voices(rooms, duration_s=8):
    """All senders talk. Returns how many each listener hears in the second half."""
    start_time, next_ticks = time.monotonic(), {}
    while time.monotonic() < start_time + duration_s:
        for session, _, packets in (sender for room in rooms for sender in room.senders):
            end_tick = session.get_tick() + LEAD_TICKS
            for tick in range(next_ticks.get(session, end_tick), end_tick):
                session.send_uplink([(0, tick, (0, 1, tick), packets[tick % len(packets)])])
            next_ticks[session] = end_tick
        time.sleep(0.01)
    counts = []
    for room in filter(lambda room: room.listener, rooms):
        output = room.listener.get_recording().get_output(
            start_time + duration_s / 2, start_time + duration_s
        )
        amplitudes = stage.measure_amplitudes(
            output, [frequency for _, frequency, _ in room.senders]
        )
        counts.append(int((np.median(amplitudes, axis=0) > TONE_AMPLITUDE / 4).sum()))
    return counts
