"""A voice or backing track is M4A/AAC, WebM/Opus, or 24- or 32-bit FLAC. Needs ffmpeg.

Right: as the voice of `cuckoo sing` and as the backing track of `cuckoo take export`, each gives
the same result as WAV: 99% of the frames, within 1 ms of their positions and 1 dB of their level.
Control: the WAV file.
"""

import struct
import subprocess

import numpy as np

import stage

SONG_S = 5
FLAC_BLOCK_SAMPLES = 4800
FFMPEG_FLAGS = {
    "aac.m4a": ["-c:a", "aac", "-b:a", "192k"],
    "opus.webm": ["-c:a", "libopus", "-b:a", "128k"],
    "24-bit.flac": ["-c:a", "flac", "-sample_fmt", "s32", "-bits_per_raw_sample", "24"],
}


def compute_crc(data, bit_count, polynomial):
    crc = 0
    for byte in data:
        crc ^= byte << (bit_count - 8)
        for _ in range(8):
            crc = crc << 1 ^ (polynomial if crc >> (bit_count - 1) else 0)
    return crc.to_bytes(bit_count // 8, "big")


def write_32_bit_flac(path, samples):
    """Writes at most 128 frames of verbatim subframes, as ffmpeg 5 cannot encode 32 bits."""
    stream_format = stage.SAMPLE_RATE << 44 | (32 - 1) << 36 | len(samples)
    stream_info = struct.pack(">HH6xQ16x", FLAC_BLOCK_SAMPLES, FLAC_BLOCK_SAMPLES, stream_format)
    parts = [b"fLaC", struct.pack(">I", 1 << 31 | len(stream_info)), stream_info]
    blocks = np.round(samples.astype(float) * 2**31).astype(">i4").reshape(-1, FLAC_BLOCK_SAMPLES)
    for frame_number, block in enumerate(blocks):
        # The sync code; a 16-bit block size and 48 kHz; mono and 32 bits.
        header = struct.pack(">HBBBH", 0xFFF8, 0x7A, 0x0E, frame_number, len(block) - 1)
        frame = header + compute_crc(header, 8, 0x107) + b"\x02" + block.tobytes()
        parts += [frame, compute_crc(frame, 16, 0x18005)]
    path.write_bytes(b"".join(parts))
    return path


def matches_voice(samples, voice):
    start, margin = stage.SAMPLE_RATE, 4800
    excerpt = voice[start:2 * start]
    offset = stage.find_excerpt(samples[start - margin:2 * start + margin], excerpt) - margin
    if not abs(offset) <= stage.SAMPLE_RATE / 1000:
        return False
    level_db = 20 * np.log10(samples[start:2 * start].std() / excerpt.std())
    return abs(level_db) <= 1 and stage.match_frames(samples, voice).mean() >= 0.99


def list_failed_uses(cluster, path, voice):
    room = cluster.create_room()
    room.join_phone("friend")
    singer = room.join_cli("sing", "singer", "--input", path)
    stage.sleep_until(room.play_song() + SONG_S)
    room.send_command("stop")
    is_voice_correct = singer.wait(60) == 0 and matches_voice(room.read_stem("singer"), voice)

    output_directory = cluster.directory / room.wait_for_take()["take_id"]
    gain_flags = ["--gain-db", "singer=-120"] if room.find_participant("singer") else []
    exit_status, output = cluster.run_cli(
        "take",
        "export",
        room.take_id,
        "--output-dir",
        output_directory,
        "--backing",
        path,
        *gain_flags,
    )
    mix_path = output_directory / "mix.wav"
    is_backing_correct = exit_status == 0 and matches_voice(stage.read_wav(mix_path), voice)
    print(
        f"{path.name}: correct as voice {is_voice_correct}, as backing {is_backing_correct}",
        output.replace(f"{cluster.directory}/", "") if exit_status != 0 else "",
    )
    uses = {"voice": is_voice_correct, "backing": is_backing_correct}
    return [f"{path.name} {use}" for use, is_correct in uses.items() if not is_correct]


def check_case(cluster):
    voice = stage.make_voice(SONG_S)
    wav_path = stage.write_wav(cluster.directory / "control.wav", voice)
    paths = [write_32_bit_flac(cluster.directory / "32-bit.flac", voice)]
    for name, flags in FFMPEG_FLAGS.items():
        paths.append(cluster.directory / name)
        command = ["ffmpeg", "-nostdin", "-v", "error", "-i", wav_path, *flags, paths[-1]]
        subprocess.run(command, check=True)

    control_failures, *results = stage.map_in_parallel(
        lambda path: list_failed_uses(cluster, path, voice), [wav_path, *paths]
    )
    failures = sum(results, [])
    figure = f"{len(failures)} of {2 * len(paths)} uses differ from WAV: {failures}"
    return stage.Verdict(not failures, figure, not control_failures)


if __name__ == "__main__":
    stage.run_case(check_case, 11900)
