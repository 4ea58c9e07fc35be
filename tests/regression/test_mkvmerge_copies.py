"""Backing tracks that the real mkvmerge has copied stay aligned. The unit tests imitate it."""

import io
import wave

import numpy as np
import pytest

SAMPLE_RATE = 48000
MAX_OFFSET_MS = 25
VIDEO_FLAGS = "-f lavfi -i testsrc=s=64x64:r=30:d=3 -pix_fmt yuv420p -c:v libx264 -c:a aac"

# The input of mkvmerge, the flags with which ffmpeg encodes it, and mkvmerge's other arguments.
COPIES = {
    "video": ("song.flv", f"{VIDEO_FLAGS} -ar 44100", []),
    "video_with_subtitles": ("song.flv", f"{VIDEO_FLAGS} -ar 44100", ["lyrics.srt"]),
    "audio_of_a_video": ("song.flv", f"{VIDEO_FLAGS} -ar 44100", ["--no-video"]),
    "aac_at_22050_hz": ("song.aac", "-ar 22050", []),
    "aac_at_44100_hz": ("song.aac", "-ar 44100", []),
}


def read_wav(content):
    with wave.open(io.BytesIO(content)) as file:
        return np.frombuffer(file.readframes(file.getnframes()), "<i2") / 32768


def measure_offset_ms(samples, source):
    """Returns how late the source's second second is in samples."""
    excerpt = source[SAMPLE_RATE:2 * SAMPLE_RATE]
    size = 1 << len(samples).bit_length()
    products = np.fft.irfft(np.fft.rfft(samples, size) * np.conj(np.fft.rfft(excerpt, size)))
    return 1000 * (int(products.argmax()) - SAMPLE_RATE) / SAMPLE_RATE


@pytest.mark.parametrize("name", COPIES)
def test_copy_is_mixed_at_its_song_position(sandbox, cluster, room, name):
    file_name, encoder_flags, merge_arguments = COPIES[name]
    (sandbox.directory / "lyrics.srt").write_text("1\n00:00:00,000 --> 00:00:01,000\nla\n")
    sandbox.check_command(
        "ffmpeg", "-f", "lavfi", "-i", "anoisesrc=d=3:seed=1:a=0.5,lowpass=3000", "source.wav")
    sandbox.check_command("ffmpeg", "-i", "source.wav", *encoder_flags.split(), file_name)
    sandbox.check_command("mkvmerge", "-o", "copy.mkv", *merge_arguments, file_name)
    room.record_take("ann", frame_count=150)
    sandbox.check_command("cuckoo", "take", "export", room.take_id, "--output-dir", "export",
                          "--backing", "copy.mkv", "--gain-db", "ann=-120")
    mix, source = (
        read_wav((sandbox.directory / path).read_bytes())
        for path in ("export/mix.wav", "source.wav"))
    assert abs(measure_offset_ms(mix, source)) <= MAX_OFFSET_MS
