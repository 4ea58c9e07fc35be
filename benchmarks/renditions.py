#!/usr/bin/env python3
"""Measures renditions on a local cluster. docs/export.md has the results.

Needs ffmpeg. VOICE is a recording of solo singing.
"""

import argparse
import json
import re
import statistics
import subprocess
import time
import tomllib
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import psutil  # type: ignore

FORMATS = ["m4a", "mp3", "opus", "flac", "wav"]
VOICE_LUFS = [-14, -22, -30, -38]
FRAMES_PER_MINUTE = 3000
FFMPEG_CODECS = {
    "m4a": "aac -b:a 192k", "mp3": "libmp3lame -b:a 192k", "opus": "libopus -b:a 160k",
    "flac": "flac -sample_fmt s16", "wav": "pcm_s16le",
}
MATCHED_OPTIONS = {
    "m4a": "-aac_coder fast -aac_pns 0 -aac_is 0 -aac_tns 0", "mp3": "-compression_level 7",
    "opus": "-compression_level 1 -vbr off", "flac": "-compression_level 3", "wav": "",
}


def run_ffmpeg(arguments: str) -> str:
    command = ["ffmpeg", "-y", "-nostats", "-nostdin", *arguments.split()]
    return subprocess.run(command, check=True, capture_output=True, text=True).stderr


def measure_loudness(path: Path) -> tuple[float, float]:
    """Returns the integrated loudness and the true peak."""
    log = run_ffmpeg(f"-i {path} -af ebur128=peak=true -f null -")
    return float(re.findall(r" I: +(\S+)", log)[-1]), float(re.findall(r"Peak: +(\S+)", log)[-1])


def make_inputs(directory: Path, voice: Path) -> list[Path]:
    """Writes backing.flac, and returns the voice at four pitches and levels."""
    chord = "0.1*sin(2*PI*{}*t)+0.1*sin(2*PI*82*t)+(random(0)-0.5)*exp(-30*mod(t\\,0.5))"
    run_ffmpeg(f"-f lavfi -i aevalsrc={chord.format(330)}|{chord.format(494)}:s=48000:d=240 "
               f"-af lowpass=9000 -sample_fmt s16 {directory}/backing.flac")
    paths = [directory / f"voice-{index}.wav" for index in range(len(VOICE_LUFS))]
    for index, (path, lufs) in enumerate(zip(paths, VOICE_LUFS)):
        shift = f"-i {voice} -af aresample=48000,asetrate={48000 + 9000 * index},aresample=48000"
        run_ffmpeg(f"{shift} {path}")
        run_ffmpeg(f"{shift},volume={lufs - measure_loudness(path)[0]}dB {path}")
    return paths


class Benchmark:
    def __init__(self, directory: Path, process: subprocess.Popen[str]) -> None:
        self.directory = directory
        self.process = process
        assert process.stdout and process.stdout.readline() == "ready\n"
        config = tomllib.loads((directory / "cluster/client.toml").read_text())
        self.url = config["coordinators"][0]
        self.authorization = f"Bearer {config['api_key']}"
        track = (directory / "backing.flac").read_bytes()
        with self.open_url("/v1/songs?title=song", track) as reply:
            self.song_id = json.load(reply)["id"]

    def open_url(self, path: str, track: bytes | None = None) -> Any:
        headers = {"Authorization": self.authorization}
        headers |= {"Content-Type": "audio/flac"} if track else {}
        return urllib.request.urlopen(urllib.request.Request(self.url + path, track, headers))

    def download(self, path: str) -> bytes:
        with self.open_url(path) as reply:
            return bytes(reply.read())

    def record_take(self, frame_count: int) -> str:
        """Returns the take's path."""
        assert self.process.stdin and self.process.stdout
        print(frame_count, self.song_id, file=self.process.stdin, flush=True)
        return f"/v1/takes/{self.process.stdout.readline().strip()}"

    def get_cpu_seconds(self) -> float:
        """Of the coordinator."""
        children = psutil.Process(self.process.pid).children()
        (child,) = [child for child in children if "coordinator" in child.cmdline()]
        return float(sum(child.cpu_times()[:2]))

    def wait_until_idle(self) -> None:
        previous = -1.0
        while (current := self.get_cpu_seconds()) > previous + 0.03:
            previous = current
            time.sleep(1)

    def time_first_audio(self, path: str) -> float:
        """Returns the milliseconds until the first 64 KiB."""
        start = time.monotonic()
        with self.open_url(path) as reply:
            reply.read(65536)
            return 1000 * (time.monotonic() - start)

    def measure_first_audio(self, settling_s: int) -> None:
        for minutes in (4, 40):
            formats = FORMATS if minutes == 4 else ["m4a", "m4a", "opus"]
            takes = [self.record_take(minutes * FRAMES_PER_MINUTE) for _ in formats]
            paths = [f"{take}/rendition?format={name}" for take, name in zip(takes, formats)]
            time.sleep(settling_s)
            for state in ("cold", "kept"):
                for path, name in zip(paths, formats):
                    self.wait_until_idle()
                    print(f"{minutes} min, {name}, {state}: {self.time_first_audio(path):.0f} ms")
                self.wait_until_idle()
                time.sleep(65 if state == "cold" else 0)  # The temporary files expire.

    def time_ffmpeg(self, codec: str, extension: str) -> float:
        """Only mixes and limits, at fixed gains. It does not measure or normalize."""
        inputs = " ".join(f"-i {self.directory}/stem-{index}.opus" for index in range(4))
        graph = "".join(f"[{index}]pan=stereo|c0=0.6*c0|c1=0.8*c0[v{index}];" for index in range(4))
        graph += "[v0][v1][v2][v3][4]amix=5:weights=1|2|4|8|1,alimiter=0.7"
        start = sum(psutil.Process().cpu_times()[2:4])
        run_ffmpeg(f"{inputs} -i {self.directory}/backing.flac -filter_complex {graph} "
                   f"-c:a {codec} {self.directory}/ffmpeg.{extension}")
        return float(sum(psutil.Process().cpu_times()[2:4]) - start)

    def measure_cpu(self) -> None:
        take = self.record_take(4 * FRAMES_PER_MINUTE)
        for index in range(4):
            stem = self.download(f"{take}/stems/{index + 1}?format=opus")
            (self.directory / f"stem-{index}.opus").write_bytes(stem)
        for name, codec in FFMPEG_CODECS.items():
            rows = []
            for _ in range(3):
                take = self.record_take(4 * FRAMES_PER_MINUTE)
                self.wait_until_idle()
                start = self.get_cpu_seconds()
                path = self.directory / f"rendition.{name}"
                path.write_bytes(self.download(f"{take}/rendition?format={name}"))
                self.wait_until_idle()
                rows.append((self.get_cpu_seconds() - start,
                             self.time_ffmpeg(codec, name),
                             self.time_ffmpeg(f"{codec} {MATCHED_OPTIONS[name]}", name)))
            columns = [" ".join(f"{value:.2f}" for value in column) for column in zip(*rows)]
            print(f"{name}: CPU s {columns[0]}; ffmpeg {columns[1]}; with the same encoder options "
                  f"{columns[2]}; LUFS and dBTP {measure_loudness(path)}")

    def measure_listeners(self) -> None:
        for suffix in [f"rendition?format={name}" for name in FORMATS] + ["mix"]:
            path = f"{self.record_take(4 * FRAMES_PER_MINUTE)}/{suffix}"

            def listen(_: int) -> float:
                with self.open_url(path) as reply:
                    reply.read(1)
                    first_byte_s = time.monotonic() - start
                    while reply.read(1 << 20):
                        pass
                return first_byte_s

            self.wait_until_idle()
            start, start_cpu = time.monotonic(), self.get_cpu_seconds()
            with ThreadPoolExecutor(100) as pool:
                first_byte_s = statistics.median(pool.map(listen, range(100)))
            print(f"100 listeners of {suffix}: first byte {1000 * first_byte_s:.0f} ms, end "
                  f"{time.monotonic() - start:.1f} s, "
                  f"CPU {self.get_cpu_seconds() - start_cpu:.1f} s")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("part", choices=["first-audio", "archived", "cpu", "listeners"])
    parser.add_argument("voice", type=Path)
    parser.add_argument("directory", type=Path, help="is created")
    parser.add_argument("--program", default="build/release/bin/recording_cluster")
    parser.add_argument("--base-port", type=int, default=7400)
    arguments = parser.parse_args()
    directory = arguments.directory.absolute()
    directory.mkdir()
    is_archived = arguments.part == "archived"
    command = [arguments.program, directory / "cluster", str(arguments.base_port),
               "archive" if is_archived else "stores", *make_inputs(directory, arguments.voice)]
    pipe = subprocess.PIPE
    with subprocess.Popen(command, stdin=pipe, stdout=pipe, text=True) as process:
        benchmark = Benchmark(directory, process)
        if arguments.part == "cpu":
            benchmark.measure_cpu()
        elif arguments.part == "listeners":
            benchmark.measure_listeners()
        else:
            benchmark.measure_first_audio(settling_s=60 if is_archived else 0)


if __name__ == "__main__":
    main()
