"""`cuckoo sing --device` on PulseAudio, whose microphone hears the speaker or nothing."""

import json
import signal
import wave

import numpy as np

from support.polling import DEFAULT_TIMEOUT_S, wait_until

SAMPLE_RATE = 48000
FRAME_SAMPLES = 960


def start_sound_server(sandbox, source_sink):
    """Returns the environment of its clients. The microphone records the sink source_sink."""
    socket_path = sandbox.directory / "pulse.socket"
    sandbox.start_process("pulseaudio", [
        "pulseaudio", "-n", "--exit-idle-time=-1", "--use-pid-file=no", "--disable-shm",
        *(f"--load=module-null-sink sink_name={name} rate={SAMPLE_RATE} norewinds=1"
          for name in ("speaker", "silence")),
        f"--load=module-native-protocol-unix socket={socket_path} auth-anonymous=1"])
    wait_until(socket_path.exists, "PulseAudio to listen")
    (sandbox.directory / ".asoundrc").write_text("pcm.!default { type pulse }\n")
    return {"PULSE_SERVER": f"unix:{socket_path}", "PULSE_SINK": "speaker",
            "PULSE_SOURCE": f"{source_sink}.monitor"}


def start_singer(sandbox, room, source_sink):
    singer = sandbox.start_command("cuckoo", "sing", room.id, "--name", "ann", "--device",
                                   environment=start_sound_server(sandbox, source_sink))
    wait_until(lambda: (room.find_member("ann") or {}).get("is_connected"), "ann to connect")
    return singer


def choose_noise_song(sandbox, room, seed):
    """Stores a song, makes it the room's, and returns its samples once ann has them."""
    samples = np.random.default_rng(seed).normal(0, 3000, 120 * SAMPLE_RATE).astype("<i2")
    with wave.open(str(sandbox.directory / "song.wav"), "wb") as file:
        file.setparams((1, 2, SAMPLE_RATE, 0, "NONE", ""))
        file.writeframes(samples.tobytes())
    song = json.loads(sandbox.check_command("cuckoo", "--json", "song", "add", "song.wav"))
    room.send_command(
        "set_song", song={field: song[field] for field in ("id", "track_hash", "frame_count")})
    wait_until(lambda: room.find_member("ann").get("is_ready"), "ann to load the song")
    return samples.astype(float)


def list_frame_indices(ranges):
    return {entry.get("first_frame_index", 0) + index
            for entry in ranges for index in range(entry["frame_count"])}


def measure_verified_offsets_ms(sandbox, take, track):
    take_id = take["take_id"]
    sandbox.check_command("cuckoo", "take", "export", take_id, "--output-dir", take_id)
    with wave.open(str(sandbox.directory / take_id / "ann.wav")) as file:
        voice = np.frombuffer(file.readframes(file.getnframes()), "<i2").astype(float)
    (stem,) = take["stems"]
    indices = list_frame_indices(stem["ranges"]) - list_frame_indices(
        stem.get("unverified_timing_ranges", []))
    margin = 5 * FRAME_SAMPLES
    padded_track = np.pad(track, margin)
    return [(np.correlate(padded_track[start:start + FRAME_SAMPLES + 2 * margin],
                          voice[start:start + FRAME_SAMPLES]).argmax() - margin) / 48
            for start in (index * FRAME_SAMPLES for index in sorted(indices))]


def test_two_stored_songs_are_sung_on_the_beat(sandbox, room):
    singer = start_singer(sandbox, room, "speaker")
    for song_number in (1, 2):
        track = choose_noise_song(sandbox, room, seed=song_number)
        room.start_take()
        wait_until(lambda: singer.log_path.read_text().count("timing is verified") == song_number,
                   "the timing to be verified")
        room.send_command("stop")
        offsets_ms = measure_verified_offsets_ms(sandbox, room.wait_for_take(True), track)
        assert abs(np.median(offsets_ms)) <= 10
    singer.send_signal(signal.SIGINT)
    assert singer.wait(DEFAULT_TIMEOUT_S) == 0
    assert f"take {room.take_id}\n" in singer.log_path.read_text()


def test_take_is_unverified_with_headphones(sandbox, room):
    singer = start_singer(sandbox, room, "silence")
    room.start_take()
    wait_until(lambda: "is recording" in singer.log_path.read_text(), "ann to sing")
    room.send_command("close")
    assert singer.wait(DEFAULT_TIMEOUT_S) == 0
    assert "the timing is unverified" in singer.log_path.read_text()
    (stem,) = room.wait_for_take(True)["stems"]
    assert list_frame_indices(stem["unverified_timing_ranges"]) == list_frame_indices(
        stem["ranges"])


def test_unknown_microphone_is_refused_with_the_known_ones(sandbox, room):
    exit_status, output = sandbox.run_command(
        "cuckoo", "sing", room.id, "--name", "ann", "--device", "--microphone", "missing",
        environment=start_sound_server(sandbox, "silence"))
    assert exit_status == 2
    assert "must be one of" in output and "default" in output


def test_frozen_sound_server_ends_the_command(sandbox, room):
    environment = start_sound_server(sandbox, "silence")
    sound_server = sandbox.processes[-1]
    singer = sandbox.start_command("cuckoo", "sing", room.id, "--name", "ann", "--device",
                                   environment=environment)
    room.start_take()
    wait_until(lambda: "is recording" in singer.log_path.read_text(), "ann to sing")
    sound_server.send_signal(signal.SIGSTOP)
    assert singer.wait(DEFAULT_TIMEOUT_S) == 1
    assert "no microphone input" in singer.log_path.read_text()
    room.send_command("stop")
    assert not room.wait_for_take()["is_complete"]


def test_last_of_many_quickly_chosen_songs_is_loaded(sandbox, room):
    start_singer(sandbox, room, "silence")
    choose_noise_song(sandbox, room, seed=1)
    song = room.api.call("GET", room.path)["song"]
    for index in range(14):
        room.send_command("set_song", song={**song, "id": f"missing-{index}"})
    room.send_command("set_song", song=song)
    wait_until(lambda: room.find_member("ann").get("is_ready"), "ann to load the last song")
