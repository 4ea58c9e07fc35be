"""Encodes test files with ffmpeg, and mixes a finished take over them through the HTTP API."""

import subprocess

import numpy as np

import api_support
import stage

SONG_S = 12
EXCERPT_SAMPLES = 4800


class BackingMixer:
    """Records a take of SONG_S, in which the singer is silent. source is noise of that length."""

    def __init__(self, cluster):
        self.cluster = cluster
        sample_count = SONG_S * stage.SAMPLE_RATE
        spectrum = np.fft.rfft(np.random.default_rng(1).standard_normal(sample_count))
        frequencies_hz = np.fft.rfftfreq(sample_count, 1 / stage.SAMPLE_RATE)
        noise = np.fft.irfft(spectrum * ((frequencies_hz > 100) & (frequencies_hz < 3000)))
        self.source = 0.1 * noise / noise.std()
        self.source_path = stage.write_wav(cluster.directory / "source.wav", self.source)
        self.room = cluster.create_room()
        self.room.send_command("set_song", song={"frame_count": SONG_S * stage.FRAME_RATE})
        silence_path = stage.write_wav(cluster.directory / "silence.wav", np.zeros(sample_count))
        self.room.join_cli("sing", "singer", "--input", silence_path)
        self.room.play_song()
        self.room.wait_for_take()

    def encode_file(self, name, flags="", input_path=None, is_streamed=False):
        """With is_streamed, ffmpeg writes to a pipe, so flags must name the format."""
        path = self.cluster.directory / name
        command = ["ffmpeg", "-v", "error", "-i", input_path or self.source_path, *flags.split()]
        result = subprocess.run(
            [*command, "-" if is_streamed else path],
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            check=True,
        )
        if is_streamed:
            path.write_bytes(result.stdout)
        return path

    def mix_over(self, content):
        """Returns (samples, description). samples is None if the file is refused with 400."""
        path, headers = f"/v1/takes/{self.room.take_id}/mix", {"Content-Type": "audio/basic"}
        response = api_support.send_request(self.cluster, "POST", path, content, headers)
        if response.status == 400:
            return None, "refused: " + response.body["error"]["message"]
        if response.status != 200:
            raise stage.ApiError(f"{path}: status {response.status}: {response.body}")
        samples = stage.read_wav(response.body)
        peaks = np.abs(samples[: len(self.source)]).reshape(-1, stage.FRAME_SAMPLES).max(axis=1)
        silence_s = (peaks < 0.001).sum() / stage.FRAME_RATE
        offset_ms = self.measure_offset_ms(samples)
        return (
            samples,
            f"accepted; {silence_s:.1f} s are silent; offset at 11 s: {offset_ms:.1f} ms",
        )

    def measure_offset_ms(self, samples, position_s=11):
        """Returns how late samples has the source's position_s; NaN if it lacks that position."""
        if samples is None:
            return np.nan
        position = position_s * stage.SAMPLE_RATE
        index = stage.find_excerpt(samples, self.source[position:position + EXCERPT_SAMPLES])
        return 1000 * (index - position) / stage.SAMPLE_RATE
