#!/usr/bin/env python3
"""Measures renditions on a local cluster. docs/export.md has the results.

Needs ffmpeg. VOICE is a recording of solo singing.
"""

import argparse
import json
import os
import re
import statistics
import subprocess
import time
import tomllib
import urllib.request
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from cluster_size import list_children, read_cpu_seconds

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


def wait_until(is_done: Callable[[], bool]) -> None:
    deadline = time.monotonic() + 600
    while not is_done():
        if time.monotonic() > deadline:
            raise TimeoutError("the cluster did not finish its work in 600 s")
        time.sleep(0.2)


def make_inputs(directory: Path, voice: Path, is_uneven: bool) -> list[Path]:
    """Writes backing.flac, and returns the voice at four pitches and levels. If `is_uneven`, each
    lasts 7 minutes, in passages of 11 s that are lowered by 0 to 18 dB."""
    chord = "0.1*sin(2*PI*{}*t)+0.1*sin(2*PI*82*t)+(random(0)-0.5)*exp(-30*mod(t\\,0.5))"
    run_ffmpeg(f"-f lavfi -i aevalsrc={chord.format(330)}|{chord.format(494)}:s=48000:d=240 "
               f"-af lowpass=9000 -sample_fmt s16 {directory}/backing.flac")
    paths = [directory / f"voice-{index}.wav" for index in range(len(VOICE_LUFS))]
    for index, (path, lufs) in enumerate(zip(paths, VOICE_LUFS)):
        shift = f"-i {voice} -af aresample=48000,asetrate={48000 + 9000 * index},aresample=48000"
        run_ffmpeg(f"{shift} {path}")
        shift += f",volume={lufs - measure_loudness(path)[0]}dB"
        if is_uneven:
            gain = "pow(10\\,-0.9*mod(abs(4375*sin(floor(t/11)))\\,1))"
            shift = f"-stream_loop -1 {shift},volume={gain}:eval=frame -t 420"
        run_ffmpeg(f"{shift} {path}")
    return paths


class Benchmark:
    def __init__(self, directory: Path, process: subprocess.Popen[str]) -> None:
        self.directory = directory
        self.process = process
        if self.read_answer() != "ready":
            raise RuntimeError("recording_cluster did not start")
        config = tomllib.loads((directory / "cluster/client.toml").read_text())
        self.origins = config["coordinators"]
        self.authorization = f"Bearer {config['api_key']}"
        track = (directory / "backing.flac").read_bytes()
        with self.open_url("/v1/songs?title=song", {"Content-Type": "audio/flac"}, track) as reply:
            self.song_id = json.load(reply)["id"]

    def read_answer(self) -> str:
        """Skips the log lines of recording_cluster."""
        assert self.process.stdout
        return next((line.strip() for line in self.process.stdout if line[0] != "["), "")

    def open_url(self, path: str, headers: dict[str, str] | None = None,
                 body: bytes | None = None, coordinator: int = 0) -> Any:
        headers = {"Authorization": self.authorization, **(headers or {})}
        url = self.origins[coordinator] + path
        return urllib.request.urlopen(urllib.request.Request(url, body, headers))

    def read_metric(self, name: str) -> float:
        """Returns the sum over the coordinators."""
        total = 0.0
        for path in self.directory.glob("cluster/coordinator-*/*.toml"):
            address = tomllib.loads(path.read_text())["metrics_listen"]
            with urllib.request.urlopen(f"http://{address}/metrics") as reply:
                text = reply.read().decode()
            total += float(re.findall(rf"(?m)^cuckoo_{name}\S* (\S+)", text)[0])
        return total

    def download(self, path: str) -> bytes:
        with self.open_url(path) as reply:
            return bytes(reply.read())

    def record_take(self, frame_count: int) -> str:
        """Returns the take's path."""
        assert self.process.stdin
        print(frame_count, self.song_id, file=self.process.stdin, flush=True)
        return f"/v1/takes/{self.read_answer()}"

    def get_cpu_seconds(self) -> float:
        """Of the coordinators."""
        return sum(read_cpu_seconds(child) for child in list_children(self.process.pid)
                   if "coordinator" in (child / "cmdline").read_text().split("\0"))

    def wait_until_idle(self) -> None:
        previous = -1.0
        while (current := self.get_cpu_seconds()) > previous + 0.03:
            previous = current
            time.sleep(1)

    def time_first_audio(self, path: str, byte_range: str, coordinator: int) -> float:
        """Returns the milliseconds until the first 64 KiB, once the file is kept."""
        start = time.monotonic()
        with self.open_url(path, {"Range": f"bytes={byte_range}"}, None, coordinator) as reply:
            reply.read(65536)
            duration_ms = 1000 * (time.monotonic() - start)
            entry = reply.headers["ETag"].strip('"') + "*.entry"
        wait_until(lambda: any((self.directory / "cluster/objects/renditions").rglob(entry)))
        return duration_ms

    def measure_first_audio(self, is_archived: bool) -> None:
        """The second coordinator has no temporary file, so it reads the kept one."""
        cases = [(minutes, name, "0-") for minutes in (4, 40) for name in FORMATS]
        cases += [(4, "flac", "0-65535"), (40, "mp3", "30000000-")]
        takes = [self.record_take(minutes * FRAMES_PER_MINUTE) for minutes, *_ in cases]
        if is_archived:
            wait_until(lambda: self.read_metric("archive_moved_takes_total") >= len(takes))
        self.wait_until_idle()
        for take, (minutes, name, byte_range) in zip(takes, cases):
            path = f"{take}/rendition?format={name}"
            cold_ms, kept_ms = (self.time_first_audio(path, byte_range, index) for index in (0, 1))
            print(f"{minutes} min, {name}, bytes={byte_range}: cold {cold_ms:.0f} ms, "
                  f"kept {kept_ms:.0f} ms", flush=True)

    def measure_levels(self) -> None:
        """A voice's loudness is its stem's plus the described gain, so a long take's is that of
        the rendition's first and last 20 s."""
        for minutes, formats in ((4, FORMATS), (14, ["m4a"])):
            take = self.record_take(minutes * FRAMES_PER_MINUTE)

            def measure_file(suffix: str) -> tuple[float, float]:
                path = self.directory / re.sub(r"\W", "-", suffix)
                path.write_bytes(self.download(f"{take}/{suffix}"))
                return measure_loudness(path)

            singers = json.loads(self.download(f"{take}/rendition/description"))["mix"]["singers"]
            suffixes = [f"rendition?format={name}" for name in formats]
            with ThreadPoolExecutor() as pool:
                files = pool.map(measure_file, suffixes)
                stems = pool.map(measure_file, [f"stems/{row['member_id']}" for row in singers])
            levels = [lufs + singer["gain_db"] for (lufs, _), singer in zip(stems, singers)]
            print(f"{minutes} min: voices within {max(levels) - min(levels):.1f} LU; "
                  f"LUFS and dBTP {dict(zip(formats, files))}", flush=True)

    def time_ffmpeg(self, codec: str, extension: str) -> float:
        """Only mixes and limits, at fixed gains. It does not measure or normalize."""
        inputs = " ".join(f"-i {self.directory}/stem-{index}.opus" for index in range(4))
        graph = "".join(f"[{index}]pan=stereo|c0=0.6*c0|c1=0.8*c0[v{index}];" for index in range(4))
        graph += "[v0][v1][v2][v3][4]amix=5:weights=1|2|4|8|1,alimiter=0.7"
        start = sum(os.times()[2:4])
        run_ffmpeg(f"{inputs} -i {self.directory}/backing.flac -filter_complex {graph} "
                   f"-c:a {codec} {self.directory}/ffmpeg.{extension}")
        return float(sum(os.times()[2:4]) - start)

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
            file_count = self.read_metric("coordinator_rendered_files_total")
            start, start_cpu = time.monotonic(), self.get_cpu_seconds()
            with ThreadPoolExecutor(100) as pool:
                first_byte_s = statistics.median(pool.map(listen, range(100)))
            file_count = self.read_metric("coordinator_rendered_files_total") - file_count
            print(f"100 listeners of {suffix}: renders {file_count:.0f}, first byte "
                  f"{1000 * first_byte_s:.0f} ms, end {time.monotonic() - start:.1f} s, "
                  f"CPU {self.get_cpu_seconds() - start_cpu:.1f} s")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("part", choices=["first-audio", "archived", "cpu", "listeners", "loudness",
                                         "uneven-loudness"])
    parser.add_argument("voice", type=Path)
    parser.add_argument("directory", type=Path, help="is created")
    parser.add_argument("--program", default="build/release/bin/recording_cluster")
    parser.add_argument("--base-port", type=int, default=7400)
    arguments = parser.parse_args()
    directory = arguments.directory.absolute()
    directory.mkdir()
    is_archived = arguments.part == "archived"
    command = [arguments.program, directory / "cluster", str(arguments.base_port),
               "archive" if is_archived else "stores",
               *make_inputs(directory, arguments.voice, arguments.part == "uneven-loudness")]
    pipe = subprocess.PIPE
    with subprocess.Popen(command, stdin=pipe, stdout=pipe, text=True) as process:
        benchmark = Benchmark(directory, process)
        if arguments.part == "cpu":
            benchmark.measure_cpu()
        elif arguments.part == "listeners":
            benchmark.measure_listeners()
        elif arguments.part.endswith("loudness"):
            benchmark.measure_levels()
        else:
            benchmark.measure_first_audio(is_archived)


if __name__ == "__main__":
    main()
