"""Decodes every codec that FFmpeg can encode, in every accepted container that can hold it.

Usage: audio_formats_test.py CUCKOO_DECODE
"""

import re
import subprocess
import sys
import tempfile
import unittest
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

SAMPLE_RATE = 48_000
DURATION_S = 4
GENERAL_CONTAINERS = "aiff asf au caf ircam matroska mov mp4 ogg voc w64 wav".split()
BARE_CONTAINERS = {
    "aac": "adts", "ac3": "ac3", "eac3": "eac3", "flac": "flac", "libmp3lame": "mp3",
    "libshine": "mp3", "mp2": "mp2", "wavpack": "wv",
}
# FFmpeg states a wrong delay, rate or sample format in these. They must equal its own decoding.
MISSTATED_FILES = {
    ("libopus", "mp4"), ("libshine", "mp3"), ("libspeex", "mov"), ("pcm_s64le", "mov"),
    ("pcm_u8", "voc"),
}
COMMON_FILES = {
    ("aac", "adts"), ("aac", "mp4"), ("ac3", "ac3"), ("adpcm_ima_wav", "wav"), ("adpcm_ms", "wav"),
    ("alac", "caf"), ("flac", "flac"), ("libmp3lame", "mp3"), ("libopus", "ogg"),
    ("libvorbis", "ogg"), ("mp2", "mp2"), ("pcm_s16be", "aiff"), ("wmav2", "asf"),
}


def make_noise():
    """Returns noise in a band that every codec keeps."""
    spectrum = np.fft.rfft(np.random.default_rng(1).standard_normal(DURATION_S * SAMPLE_RATE))
    frequencies_hz = np.arange(len(spectrum)) / DURATION_S
    samples = np.fft.irfft(spectrum * ((frequencies_hz > 200) & (frequencies_hz < 1500)))
    return (0.1 * samples / samples.std()).astype("<f4")


NOISE = make_noise()


def run_ffmpeg(*arguments, samples=None):
    source = [] if samples is None else ["-f", "f32le", "-ar", str(SAMPLE_RATE), "-i", "-"]
    return subprocess.run(["ffmpeg", "-y", "-v", "quiet", *source, *map(str, arguments)],
                          input=b"" if samples is None else samples.tobytes(), capture_output=True)


def list_sample_rates(encoder):
    """Returns up to two rates that the encoder supports."""
    # DFPWM keeps too little of the noise at lower rates.
    rates = {"pcm": [44_100], "dfp": [48_000]}.get(encoder[:3], [16_000, 44_100, 8000, 48_000])
    arguments = ["-c:a", encoder, "-strict", "-2", "-f", "null", "-"]
    return [rate for rate in rates
            if run_ffmpeg("-ar", rate, *arguments, samples=NOISE[:9600]).returncode == 0][:2]


def decode_bytes(content):
    """Returns the samples, or None if the file is refused, and the messages."""
    result = subprocess.run([DECODER], input=content, capture_output=True)
    assert result.returncode in (0, 1), result
    samples = np.frombuffer(result.stdout, "<f4") if result.returncode == 0 else None
    return samples, result.stderr.decode()


def measure_error_ms(samples, expected):
    """Returns the largest offset of any half second, or infinity if one is not found."""
    length, margin = SAMPLE_RATE // 2, SAMPLE_RATE // 5
    padded = np.pad(samples, (margin, len(expected)))
    offsets = []
    for start in range(length, len(expected) - 2 * length, 2 * length):
        part, window = expected[start:start + length], padded[start:start + length + 2 * margin]
        spectrum = np.fft.rfft(window, 1 << 16) * np.fft.rfft(part, 1 << 16).conj()
        correlations = np.fft.irfft(spectrum)[:2 * margin]
        index = correlations.argmax()
        norm = np.linalg.norm(part) * np.linalg.norm(window[index:index + length])
        if correlations[index] <= 0.7 * norm:
            return np.inf
        offsets.append(abs(index - margin))
    return 1000 * max(offsets) / SAMPLE_RATE


class AudioFormatsTest(unittest.TestCase):
    def setUp(self):
        self.directory = Path(self.enterContext(tempfile.TemporaryDirectory()))

    def encode_file(self, name, *arguments, samples=NOISE):
        """Returns the content, or None if FFmpeg cannot write such a file."""
        result = run_ffmpeg(*arguments, "-strict", "-2", self.directory / name, samples=samples)
        return (self.directory / name).read_bytes() if result.returncode == 0 else None

    def check_encoder(self, encoder):
        """Returns {(encoder, container, rate): a failure, "exact", "warned" or "refused"}."""
        rates = list_sample_rates(encoder)
        results = {}
        for container in [*GENERAL_CONTAINERS, *filter(None, [BARE_CONTAINERS.get(encoder)])]:
            for rate in rates:
                name = f"{encoder}-{rate}.{container}"
                content = self.encode_file(name, "-ar", rate, "-c:a", encoder, "-f", container)
                if content is None:
                    break
                expected = NOISE
                if (encoder, container) in MISSTATED_FILES:
                    arguments = ["-i", self.directory / name, "-ar", SAMPLE_RATE, "-f", "f32le"]
                    expected = np.frombuffer(run_ffmpeg(*arguments, "-").stdout, "<f4")
                results[encoder, container, rate] = self.judge_file(content, expected)
        return results

    def judge_file(self, content, expected):
        samples, messages = decode_bytes(content)
        if samples is None:
            return "refused"
        error_ms = measure_error_ms(samples, expected)
        excess_s = (len(samples) - len(expected)) / SAMPLE_RATE
        has_warning = messages.startswith("warning: ")
        if error_ms > (25 if has_warning else 1) or not -0.05 < excess_s < 0.15:
            return f"{error_ms:.1f} ms off, {excess_s:+.2f} s long"
        return "warned" if has_warning else "exact"

    def test_each_accepted_file_has_its_length_and_position(self):
        encoders = re.findall(r"^ A\S{5} (\w+)", run_ffmpeg("-encoders").stdout.decode(), re.M)
        results = {}
        for part in ThreadPoolExecutor(8).map(self.check_encoder, encoders):
            results |= part
        failures = {key: text for key, text in results.items()
                    if text not in ("exact", "warned", "refused")}
        self.assertEqual(failures, {})
        for encoder, container in COMMON_FILES:
            outcomes = {text for key, text in results.items() if key[:2] == (encoder, container)}
            self.assertEqual(outcomes, {"exact"}, (encoder, container))

    def test_the_links_of_a_chained_ogg_file_follow_each_other_exactly(self):
        for encoders in (["libvorbis"] * 7, ["libopus"] * 7, ["libvorbis", "flac", "libopus"]):
            content = b"".join(
                self.encode_file("link.ogg", "-c:a", encoder, samples=part)
                for encoder, part in zip(encoders, np.array_split(NOISE, len(encoders))))
            samples, messages = decode_bytes(content)
            self.assertEqual(messages, "", encoders)
            self.assertEqual(len(samples), len(NOISE), encoders)
            self.assertEqual(measure_error_ms(samples, NOISE), 0, encoders)

    def test_a_cut_vorbis_file_starts_at_its_cut_and_keeps_its_end(self):
        self.encode_file("whole.ogg", "-c:a", "libvorbis")
        for cut_s in (0.5, 1.25):
            content = self.encode_file("cut.ogg", "-ss", cut_s, "-i", self.directory / "whole.ogg",
                                       "-c", "copy", samples=None)
            expected = NOISE[int(cut_s * SAMPLE_RATE):]
            for link_count in (1, 2):
                samples, messages = decode_bytes(link_count * content)
                self.assertEqual(messages, "")
                self.assertEqual(len(samples), link_count * len(expected))
                self.assertEqual(measure_error_ms(samples, np.tile(expected, link_count)), 0)

    def test_an_ogg_file_with_any_damaged_page_is_refused(self):
        for encoder in ("libvorbis", "libopus"):
            content = self.encode_file("voice.ogg", "-c:a", encoder, "-page_duration", 100_000,
                                       samples=NOISE[:SAMPLE_RATE // 2])
            for page in list(re.finditer(b"OggS", content))[1:]:
                damaged = bytearray(content)
                damaged[page.start() - 1] ^= 1
                self.assertIn("corrupt", decode_bytes(damaged)[1], (encoder, page))
            self.assertIn("corrupt", decode_bytes(content[:-200] + content)[1], encoder)

    def test_a_long_pre_skip_is_removed(self):
        pre_skip = 65_535
        content = bytearray(self.encode_file("voice.ogg", "-c:a", "libopus"))
        offset = content.index(b"OpusHead")
        skipped_count = pre_skip - int.from_bytes(content[offset + 10:offset + 12], "little")
        content[offset + 10:offset + 12] = pre_skip.to_bytes(2, "little")
        content[22:26] = bytes(4)
        content[22:26] = compute_ogg_checksum(content[:offset + 19]).to_bytes(4, "little")
        samples, messages = decode_bytes(content)
        self.assertEqual(messages, "")
        self.assertEqual(len(samples), len(NOISE) - skipped_count)
        self.assertEqual(measure_error_ms(samples, NOISE[skipped_count:]), 0)

    def test_an_inverted_channel_gives_the_result_of_a_normal_one(self):
        voice = np.concatenate([np.zeros(SAMPLE_RATE, "<f4"), NOISE])
        for layout, gain in [("stereo|c0=c0|c1=-1*c0", 1), ("stereo|c0=c0|c1=-0.5*c0", 0.75),
                             ("quad|c1=c0|c2=-1*c0", 0.5)]:
            content = self.encode_file("voice.wav", "-af", f"pan={layout}", samples=voice)
            np.testing.assert_allclose(decode_bytes(content)[0], gain * voice, atol=1e-4)

    def test_a_quiet_passage_after_an_inverted_one_is_not_cancelled(self):
        gain = "if(lt(t,1),{},0.1)*val(0)"
        filters = f"aeval='{gain.format(1)}|{gain.format(-1)}':c=stereo"
        samples = decode_bytes(self.encode_file("music.wav", "-af", filters))[0]
        start = SAMPLE_RATE * 21 // 20
        np.testing.assert_allclose(samples[start:], 0.1 * NOISE[start:], atol=1e-4)

    def test_unrelated_channels_are_averaged(self):
        content = self.encode_file("voice.wav", "-af", "pan=stereo|c0=c0|c1=c0,adelay=0|48000S")
        expected = (np.pad(NOISE, (0, SAMPLE_RATE)) + np.pad(NOISE, (SAMPLE_RATE, 0))) / 2
        np.testing.assert_allclose(decode_bytes(content)[0], expected, atol=1e-4)


def compute_ogg_checksum(page):
    checksum = 0
    for byte in page:
        checksum ^= byte << 24
        for _ in range(8):
            checksum = checksum << 1 ^ (0x1_04C1_1DB7 if checksum >> 31 else 0)
    return checksum


if __name__ == "__main__":
    DECODER = sys.argv.pop(1)
    unittest.main()
