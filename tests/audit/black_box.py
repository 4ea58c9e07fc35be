"""Sings a take through node failures, using only `cuckoo` commands and the HTTP API."""

import http.client
import json
import os
import shutil
import signal
import subprocess
import time
import tomllib
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from functools import partial
from pathlib import Path
from typing import Any

from audio_checks import Source, check_absence, check_presence, generate_source, read_wav, write_wav
from live_checks import MAX_GAP_MS
from results import Results

# Name: (one-way delay in ms, skew in ppm). The last member listens, over the backing track.
MEMBERS = {"ana": (8, -100), "ben": (35, 100), "chi": (75, 40), "dev": (20, -70)}
*SINGERS, LISTENER = MEMBERS
SEEK_FRAME = 1500
SOURCE_DURATION_S = 80
# Clients fade in and out, and set their lead, at a segment's edges.
EDGE_FRAMES = 3


def wait_until(condition: Callable[[], object], description: str) -> None:
    deadline = time.monotonic() + 40
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"timed out waiting until {description}")
        time.sleep(0.1)


class LocalCluster:
    def __init__(self, program: Path, directory: Path, cleanup: ExitStack) -> None:
        self.program, self.directory, self.cleanup = program, directory, cleanup
        self.start_command("up", "up", "--data-dir", "cluster", "--base-port", "0", "--mixers", "4",
                           "--thread-seat-limit", "60")
        config_path = directory / "cluster/client.toml"
        wait_until(config_path.exists, "the cluster is ready")
        self.config = tomllib.loads(config_path.read_text())

    def start_command(self, log_name: str, *arguments: str) -> subprocess.Popen[bytes]:
        with (self.directory / f"{log_name}.log").open("a") as log:
            process = self.cleanup.enter_context(subprocess.Popen(
                [self.program, *arguments], cwd=self.directory, stdout=log, stderr=log,
                env=os.environ | {"CUCKOO_CONFIG": "cluster/client.toml"}))
        self.cleanup.callback(process.terminate if arguments[0] == "up" else process.kill)
        return process

    def send_request(self, method: str, path: str, body: object = None, coordinator_index: int = 0,
                     **headers: str) -> tuple[int, bytes]:
        address = self.config["coordinators"][coordinator_index].removeprefix("http://")
        with closing(http.client.HTTPConnection(address, timeout=30)) as connection:
            connection.request(method, "/v1" + path, None if body is None else json.dumps(body),
                               {"Authorization": f"Bearer {self.config['api_key']}", **headers})
            response = connection.getresponse()
            return response.status, response.read()

    def call_api(self, path: str, body: object = None, coordinator_index: int = 0,
                 method: str = "") -> Any:
        """Repeats the request after the statuses that docs/api.md declares retriable."""
        for _ in range(20):
            status, content = self.send_request(method or ("GET" if body is None else "POST"),
                                                path, body, coordinator_index)
            if status < 300:
                return json.loads(content)
            if status not in (429, 503, 504):
                break
            time.sleep(0.5)
        raise RuntimeError(f"{path} returned {status}: {content!r}")

    def signal_node(self, node_id: str, signal_number: int) -> int:
        pid: int = next(node["pid"] for node in self.call_api("/status")["nodes"]
                        if node["id"] == node_id)
        os.kill(pid, signal_number)
        return pid

    def restart_store(self, node_id: str) -> None:
        process = self.start_command(node_id, "store", "--config", f"cluster/{node_id}/node.toml")
        wait_until(lambda: any((node["pid"], node["state"]) == (process.pid, "up")
                               for node in self.call_api("/status")["nodes"]),
                   f"{node_id} has caught up")

    def export_take(self, take_id: str, name: str) -> dict[str, bytes]:
        self.start_command("export", "take", "export", take_id, "--output-dir", name).wait()
        return {path.name: path.read_bytes() for path in (self.directory / name).glob("*")}


def sing_take(cluster: LocalCluster, results: Results) -> str:
    """Returns the id of a take that was sung while two mixers, a store and a coordinator failed."""
    room_id = cluster.call_api("/rooms", {"seat_count": len(MEMBERS)})["room_id"]
    room_path = f"/rooms/{room_id}"
    members = [cluster.start_command(
        name, *(("listen", "--backing") if name == LISTENER else ("sing", "--input")),
        f"{name}.wav", room_id, f"--name={name}", f"--output={name}-heard.wav", "--jitter-ms=3",
        f"--delay-ms={delay_ms}", f"--skew-ppm={skew_ppm}", "--loss-percent=0.5",
        f"--seed={delay_ms}") for name, (delay_ms, skew_ppm) in MEMBERS.items()]
    wait_until(lambda: len(cluster.call_api(room_path)["members"]) == len(MEMBERS), "all joined")

    def send_command(coordinator_count: int, **command: object) -> None:
        command["id"] = os.urandom(8).hex()
        with ThreadPoolExecutor() as executor:
            replies = list(executor.map(partial(cluster.call_api, f"{room_path}/commands", command),
                                        range(coordinator_count)))
        results.add_case("api_retry", replies.count(replies[0]) == len(replies), replies)

    send_command(3, kind="play")
    time.sleep(4)
    frozen_pid = cluster.signal_node(cluster.call_api(room_path)["primary"], signal.SIGSTOP)
    time.sleep(2)
    cluster.signal_node("store-0", signal.SIGKILL)
    send_command(3, kind="seek", frame_index=SEEK_FRAME)
    time.sleep(2)
    os.kill(frozen_pid, signal.SIGCONT)
    cluster.signal_node("coordinator-2", signal.SIGKILL)
    send_command(2, kind="pause")
    time.sleep(1.5)
    send_command(2, kind="play")
    time.sleep(3)
    cluster.signal_node(cluster.call_api(room_path)["primary"], signal.SIGKILL)
    time.sleep(3)
    send_command(2, kind="stop")
    for member in members:
        results.add_case("client_exit", member.wait(60) == 0, member)
    take_id: str = cluster.call_api(f"{room_path}/takes")["takes"][0]["take_id"]
    wait_until(lambda: cluster.call_api(f"/takes/{take_id}")["state"] == "finished", "it is sealed")
    return take_id


def check_event_feed(cluster: LocalCluster, first_cursor: str, results: Results) -> None:
    expected_types = ["room_created", *["member_joined"] * len(MEMBERS), "take_started",
                      "position_changed", "playback_paused", "playback_resumed", "take_stopped",
                      "take_finished"]
    for page_size in (1, 100):
        events: list[Any] = []
        cursor = first_cursor
        while (page := cluster.call_api(f"/events?limit={page_size}&wait_s=1&cursor={cursor}",
                                        coordinator_index=len(events) % 2))["events"]:
            events += page["events"]
            cursor = page["cursor"]
        types = [event["type"] for event in events if event["type"] in expected_types]
        results.add_case("api_events", types == expected_types, "the feed has", types)


def check_audio_files(directory: Path, take: Any, sources: dict[str, Source],
                      results: Results) -> None:
    segments = take["description"]["segments"]
    spans = [range(segment["start_frame_index"] + EDGE_FRAMES,
                   following["left_frame_index"] - EDGE_FRAMES)
             for segment, following in zip(segments, segments[1:]) if segment["take_number"]]
    skipped_frames = range(spans[0].stop + 2 * EDGE_FRAMES, SEEK_FRAME - EDGE_FRAMES)
    expected_sources = {f"{LISTENER}-heard.wav": set(MEMBERS), "export/mix.wav": set(SINGERS)}
    for name in SINGERS:
        expected_sources[f"{name}-heard.wav"] = set(SINGERS) - {name}
        expected_sources[f"export/{name}.wav"] = {name}
    for file_name, expected_names in expected_sources.items():
        samples = read_wav(directory / file_name)
        for name, source in sources.items():
            label = f"{name} in {file_name}"
            if name not in expected_names:
                for frames in spans:
                    check_absence(results, label, samples, source, frames)
                continue
            check_presence(results, label, samples, source, spans,
                           MAX_GAP_MS if "heard" in file_name else 0)
            # `cuckoo listen` writes the backing track at every position, played or not.
            if name != LISTENER:
                check_absence(results, label, samples, source, skipped_frames)


def check_stored_take(cluster: LocalCluster, take_id: str, files: dict[str, bytes],
                      results: Results) -> None:
    """Replaces every store's disk in turn, then erases data while a store is down."""
    for index in range(3):
        if index > 0:
            cluster.signal_node(f"store-{index}", signal.SIGKILL)
        results.add_case("export_identical", cluster.export_take(take_id, f"copy-{index}") == files,
                         f"the export differs without store-{index}")
        shutil.rmtree(cluster.directory / f"cluster/store-{index}/data")
        cluster.restart_store(f"store-{index}")
    cluster.signal_node("store-0", signal.SIGKILL)
    for first, last in ((0, len(files["mix.wav"]) - 1), (479_999, 480_100), (3_000_001, 3_100_000)):
        response = cluster.send_request("GET", f"/takes/{take_id}/mix",
                                        Range=f"bytes={first}-{last}")
        results.add_case("export_identical", response == (206, files["mix.wav"][first:last + 1]),
                         "the download differs from byte", first, "with status", response[0])
    erasure = cluster.call_api(f"/users/{SINGERS[0]}", method="DELETE")
    messages = [copy["message"] for copy in erasure["remaining_copies"]]
    results.add_case("erasure", not erasure["is_complete"] and "store-0" in messages[0], erasure)
    cluster.restart_store("store-0")
    cluster.signal_node("store-1", signal.SIGKILL)
    remaining_files = cluster.export_take(take_id, "erased")
    for name in SINGERS:
        expected_stem = None if name == SINGERS[0] else files[f"{name}.wav"]
        results.add_case("erasure", remaining_files.get(f"{name}.wav") == expected_stem, name)
    cluster.call_api(f"/takes/{take_id}", method="DELETE")
    cluster.restart_store("store-1")
    wait_until(lambda: cluster.call_api(f"/users/{SINGERS[0]}", method="DELETE")["is_complete"],
               "a complete erasure")
    cluster.signal_node("store-2", signal.SIGKILL)
    status, _ = cluster.send_request("GET", f"/takes/{take_id}")
    results.add_case("erasure", status == 404, "a deleted take has status", status)


def run_black_box(program: Path, directory: Path, seed: int) -> Results:
    results = Results()
    sources = {name: generate_source(seed, index, SOURCE_DURATION_S)
               for index, name in enumerate(MEMBERS)}
    for name, source in sources.items():
        write_wav(directory / f"{name}.wav", source.samples)
    with ExitStack() as cleanup:
        cluster = LocalCluster(program, directory, cleanup)
        first_cursor = cluster.call_api("/events")["cursor"]
        take_id = sing_take(cluster, results)
        check_event_feed(cluster, first_cursor, results)
        files = cluster.export_take(take_id, "export")
        take = cluster.call_api(f"/takes/{take_id}")
        check_stored_take(cluster, take_id, files, results)
    check_audio_files(directory, take, sources, results)
    return results
