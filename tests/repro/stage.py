"""Shared code of the reproduction scripts. It uses only the CLI, the HTTP API and the C API.

Usage of every script: python3 SCRIPT INSTALL_PREFIX [BASE_PORT]

A script uses 100 loopback ports from BASE_PORT and a directory under TMPDIR, which it deletes
unless KEEP_FILES is set. It needs Linux, numpy and etcd. The exit status is 0 for PASS, else 1.
The last line starts with PASS, FAIL, CONTROL FAILED (the run without the trigger failed, so the
result is invalid) or ERROR (the script could not run), and gives the measured figure.
"""

import asyncio
import collections
import concurrent.futures
import contextlib
import ctypes
import io
import json
import multiprocessing
import os
import re
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import tomllib
import traceback
import urllib.error
import urllib.request
import wave
from pathlib import Path

os.environ["OPENBLAS_NUM_THREADS"] = "1"
import numpy as np  # noqa: E402 (OpenBLAS reads the variable when it loads.)

LOOPBACK = "127.0.0.1"
SAMPLE_RATE = 48000
FRAME_SAMPLES = 960
FRAME_RATE = 50
BLOCK_SAMPLES = 240
DEVICE_LATENCY_MS = 5.0  # One block, for input and for output.
TONE_RAMP_SAMPLES = 480
VOICE_AMPLITUDE = 0.25
VOICE_FREQUENCIES_HZ = 400 + 150 * np.arange(20)

# Running a case

Verdict = collections.namedtuple("Verdict", "is_correct figure is_control_correct", defaults=[True])


def run_case(check_case, default_base_port, uses_proxy=False):
    """Calls check_case(cluster), prints the Verdict that it returns, and exits."""
    if len(sys.argv) not in (2, 3):
        sys.exit(f"usage: {sys.argv[0]} INSTALL_PREFIX [BASE_PORT]")
    base_port = int(sys.argv[2]) if len(sys.argv) == 3 else default_base_port
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    sys.setswitchinterval(0.001)  # The proxy thread shares the interpreter lock.
    sys.stdout.reconfigure(line_buffering=True)
    try:
        with contextlib.closing(Cluster(Path(sys.argv[1]).resolve(), base_port)) as cluster:
            cluster.start_nodes(uses_proxy)
            verdict = check_case(cluster)
    except Exception as error:
        traceback.print_exc()
        print(f"ERROR: {error!r}")
        sys.exit(1)
    label = "PASS" if verdict.is_correct else "FAIL"
    if not verdict.is_control_correct:
        label = "CONTROL FAILED"
    print(f"{label}: {verdict.figure}")
    sys.exit(0 if label == "PASS" else 1)


def map_in_parallel(function, arguments):
    """Returns [function(argument) for argument in arguments], with one thread per call."""
    with concurrent.futures.ThreadPoolExecutor(len(arguments)) as executor:
        return list(executor.map(function, arguments))


def poll_until(condition, timeout_s, interval_s=0.1):
    """Returns the first true result of condition(), or its last result after timeout_s."""
    deadline = time.monotonic() + timeout_s
    while not (result := condition()) and time.monotonic() < deadline:
        time.sleep(interval_s)
    return result


def wait_until(condition, timeout_s, description):
    """Like poll_until, but raises TimeoutError after timeout_s."""
    if result := poll_until(condition, timeout_s):
        return result
    raise TimeoutError(f"timeout of {timeout_s} s expired while waiting for {description}")


def sleep_until(monotonic_time):
    time.sleep(max(0.0, monotonic_time - time.monotonic()))


# Audio


def make_tone(duration_s, frequency_hz, amplitude=VOICE_AMPLITUDE):
    times = np.arange(round(duration_s * SAMPLE_RATE)) / SAMPLE_RATE
    return (amplitude * np.sin(2 * np.pi * frequency_hz * times)).astype(np.float32)


def make_voice(duration_s, seed=1):
    """Returns a tone with a random frequency per frame, which concealment cannot predict."""
    steps = np.random.default_rng(seed).integers(1, 10, round(duration_s * FRAME_RATE))
    frequencies = VOICE_FREQUENCIES_HZ[np.cumsum(steps) % len(VOICE_FREQUENCIES_HZ)]
    phases = 2 * np.pi * np.cumsum(np.repeat(frequencies, FRAME_SAMPLES)) / SAMPLE_RATE
    return (VOICE_AMPLITUDE * np.sin(phases)).astype(np.float32)


def measure_amplitudes(samples, frequencies_hz):
    """Returns the amplitude of each of frequencies_hz (columns) in each 20 ms frame (rows)."""
    frames = samples[: len(samples) // FRAME_SAMPLES * FRAME_SAMPLES].reshape(-1, FRAME_SAMPLES)
    window = np.hanning(FRAME_SAMPLES)
    phases = 2 * np.pi * np.outer(np.arange(FRAME_SAMPLES), frequencies_hz) / SAMPLE_RATE
    frames = frames * window * 2 / window.sum()
    return np.hypot(frames @ np.cos(phases), frames @ np.sin(phases))


def match_frames(samples, voice):
    """Returns, per frame of a make_voice() signal, whether samples has it at the same position."""
    padded = np.pad(samples, (0, max(0, len(voice) - len(samples))))[: len(voice)]
    actual = measure_amplitudes(padded, VOICE_FREQUENCIES_HZ)
    expected = measure_amplitudes(voice, VOICE_FREQUENCIES_HZ)
    is_audible = actual.max(axis=1) > VOICE_AMPLITUDE / 4
    return is_audible & (actual.argmax(axis=1) == expected.argmax(axis=1))


def list_missing_frames(stem, voice, singer_recording):
    """Returns the indexes of the frames of a make_voice() signal that stem lacks."""
    missing_indexes = np.flatnonzero(~match_frames(stem, voice))
    return np.setdiff1d(missing_indexes, singer_recording.list_skipped_frames())


def find_excerpt(samples, excerpt):
    """Returns the index of excerpt in samples, or NaN if the correlation is below 0.6."""
    if len(samples) < len(excerpt):
        return np.nan
    size = 1 << len(samples).bit_length()
    spectrum = np.fft.rfft(samples, size) * np.conj(np.fft.rfft(excerpt, size))
    products = np.fft.irfft(spectrum, size)[: len(samples) - len(excerpt) + 1]
    index = int(products.argmax())
    norm = np.linalg.norm(samples[index:index + len(excerpt)]) * np.linalg.norm(excerpt)
    return index if products[index] > 0.6 * norm > 0 else np.nan


def measure_lags_ms(voice, singer_recording, friend_recording, positions_s):
    """Returns the time from singing to hearing for each song position; NaN if it is not heard."""
    lags_ms = []
    for position_s in positions_s:
        position = round(position_s * SAMPLE_RATE)
        sung_time = singer_recording.get_position_time(position)
        heard = friend_recording.get_output(sung_time, sung_time + 0.8)
        index = find_excerpt(heard, voice[position:position + 5 * FRAME_SAMPLES])
        lags_ms.append(1000 * index / SAMPLE_RATE)
    return np.array(lags_ms)


def read_wav(source):
    """Reads a 16-bit mono WAV file from a path or from bytes."""
    with wave.open(io.BytesIO(source) if isinstance(source, bytes) else str(source)) as file:
        return np.frombuffer(file.readframes(file.getnframes()), "<i2") / 32768


def write_wav(path, samples):
    with wave.open(str(path), "wb") as file:
        file.setparams((1, 2, SAMPLE_RATE, 0, "NONE", ""))
        file.writeframes(np.round(samples * 32767).astype("<i2").tobytes())
    return path


# Network


class Link:
    """The network conditions of one client process. Attributes can be changed at any time."""

    def __init__(self, uplink_kbit_s=None, queue_bytes=None, drops_udp=False):
        self.uplink_kbit_s = uplink_kbit_s  # Counts IP and UDP headers. None: unlimited.
        self.queue_bytes = queue_bytes  # Size of the drop-tail queue before that bottleneck.
        self.drops_udp = drops_udp
        self.is_offline = False  # Drops UDP and resets TCP connections.
        self.uplink_bytes_by_flow = collections.Counter()  # Offered, including dropped bytes.
        self.queue_end_time = 0.0

    def is_flow_dropped(self, flow):
        """flow is a UDP flow, as (source port, destination port)."""
        return self.is_offline or self.drops_udp

    def stall_uplink(self, duration_s):
        """The bottleneck sends nothing for duration_s, which counts toward queue_bytes."""
        self.queue_end_time = max(self.queue_end_time, time.monotonic()) + duration_s

    def enqueue_uplink(self, byte_count, may_drop):
        """Returns the queueing delay in seconds, or None if the queue drops the packet."""
        if self.uplink_kbit_s is None:
            return 0.0
        now, bytes_per_s = time.monotonic(), self.uplink_kbit_s * 125
        queued_bytes = max(0.0, self.queue_end_time - now) * bytes_per_s + byte_count
        if may_drop and queued_bytes > self.queue_bytes:
            return None
        self.queue_end_time = now + queued_bytes / bytes_per_s
        return queued_bytes / bytes_per_s


class Proxy:
    """Forwards UDP and TCP on loopback, and applies the Link of the process that sends."""

    def __init__(self):
        self.links_by_pid = {}
        self.loop = asyncio.new_event_loop()
        threading.Thread(target=self.loop.run_forever, daemon=True).start()

    def forward_port(self, listen_port, target_port):
        coroutine = self._listen_on_port(listen_port, target_port)
        asyncio.run_coroutine_threadsafe(coroutine, self.loop).result()

    def _find_link(self, protocol, source_port):
        """Returns the Link of the process that owns source_port, or one without conditions."""
        rows = [
            line.split()
            for table in Path("/proc/net").glob(protocol + "*")
            for line in table.read_text().splitlines()[1:]
        ]
        names = {f"socket:[{row[9]}]" for row in rows if row[1].endswith(f":{source_port:04X}")}
        for pid, link in list(self.links_by_pid.items()):
            with contextlib.suppress(OSError):
                for descriptor in os.scandir(f"/proc/{pid}/fd"):
                    with contextlib.suppress(OSError):
                        if os.readlink(descriptor) in names:
                            return link
        return Link()

    async def _listen_on_port(self, listen_port, target_port):
        listener = socket.socket(type=socket.SOCK_DGRAM)
        listener.bind((LOOPBACK, listen_port))
        flows_by_source = {}

        def forward_downlink(source, upstream, link):
            datagram = upstream.recv(65536)
            if not link.is_flow_dropped((source[1], listen_port)):
                listener.sendto(datagram, source)

        def forward_uplink():
            datagram, source = listener.recvfrom(65536)
            if source not in flows_by_source:
                upstream = socket.socket(type=socket.SOCK_DGRAM)
                upstream.bind((LOOPBACK, 0))
                flows_by_source[source] = upstream, self._find_link("udp", source[1])
                self.loop.add_reader(upstream, forward_downlink, source, *flows_by_source[source])
            upstream, link = flows_by_source[source]
            flow, byte_count = (source[1], listen_port), len(datagram) + 28
            link.uplink_bytes_by_flow[flow] += byte_count
            delay_s = None if link.is_flow_dropped(flow) else link.enqueue_uplink(byte_count, True)
            if delay_s is not None:
                self.loop.call_later(delay_s, upstream.sendto, datagram, (LOOPBACK, target_port))

        async def copy_stream(reader, writer, link, is_uplink):
            with contextlib.closing(writer), contextlib.suppress(OSError):
                while (data := await reader.read(1400)) and not link.is_offline:
                    if is_uplink:
                        await asyncio.sleep(link.enqueue_uplink(len(data) + 52, False))
                    writer.write(data)
                    await writer.drain()

        async def forward_connection(reader, writer):
            with contextlib.closing(writer), contextlib.suppress(OSError):
                source_port = writer.get_extra_info("peername")[1]
                link = await self.loop.run_in_executor(None, self._find_link, "tcp", source_port)
                target_reader, target_writer = await asyncio.open_connection(LOOPBACK, target_port)
                await asyncio.gather(
                    copy_stream(reader, target_writer, link, True),
                    copy_stream(target_reader, writer, link, False),
                )

        self.loop.add_reader(listener, forward_uplink)
        await asyncio.start_server(forward_connection, LOOPBACK, listen_port)


# Cluster


class ApiError(Exception):
    pass


class Cluster:
    """A `cuckoo up` cluster, and every process that a script starts against it."""

    def __init__(self, prefix, base_port):
        self.prefix = prefix
        self.base_port = base_port
        self.directory = Path(tempfile.mkdtemp(prefix="cuckoo-repro-"))
        self.data_directory = self.directory / "cluster"
        self.config_path = self.data_directory / "client.toml"
        self.processes = []
        self.phones = []
        self.paused_pids = set()
        self.proxy = None

    def start_nodes(self, uses_proxy):
        up = self.start_cli("up", "--data-dir", self.data_directory, "--base-port", self.base_port)
        wait_until(lambda: self.config_path.exists() or up.poll() is not None, 90, "client.toml")
        if up.poll() is not None:
            raise RuntimeError(f"cuckoo up exited with {up.returncode}: {up.log_path.read_text()}")
        config = tomllib.loads(self.config_path.read_text())
        self.api_key, self.api_url = config["api_key"], config["coordinators"][0]
        self.client_urls = config["coordinators"]
        if uses_proxy:
            self._insert_proxy()

    def _insert_proxy(self):
        """Restarts each mixer with a proxy port as media_advertise, and proxies the API."""
        self.proxy = Proxy()
        proxy_ports = iter(range(self.base_port + 80, self.base_port + 100))

        def forward_address(address):
            port = next(proxy_ports)
            self.proxy.forward_port(port, int(address.rsplit(":", 1)[1]))
            return f"{LOOPBACK}:{port}"

        self.client_urls = [f"http://{forward_address(url)}" for url in self.client_urls]
        self.config_path = self.directory / "client.toml"
        self.config_path.touch(0o600)
        self.config_path.write_text(
            f'coordinators = {json.dumps(self.client_urls)}\napi_key = "{self.api_key}"\n'
        )
        new_pids = set()
        for node in self.list_nodes():
            if node["role"] != "mixer":
                continue
            path = self.data_directory / node["id"] / "node.toml"
            address = forward_address(tomllib.loads(path.read_text())["media_listen"][0])
            os.kill(node["pid"], signal.SIGINT)
            wait_until(lambda: not Path(f"/proc/{node['pid']}").exists(), 20, "the mixer's exit")
            mixer = self.start_cli("mixer", "--config", path, "--media-advertise", address)
            new_pids.add(mixer.pid)

        def are_mixers_ready():
            return new_pids <= {
                node["pid"]
                for node in self.list_nodes()
                if node["state"] == "up" and not node.get("load", {}).get("refusal_reason")
            }

        wait_until(are_mixers_ready, 60, "the restarted mixers")
        time.sleep(2)  # The mixers discover each other before they can be standbys.

    def close(self):
        for pid in self.paused_pids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGCONT)
        for phone in self.phones:
            phone.process.kill()
        for process in reversed(self.processes[1:]):
            process.kill()
            process.wait()
        for up in self.processes[:1]:
            up.send_signal(signal.SIGINT)
            try:
                up.wait(30)
            except subprocess.TimeoutExpired:
                os.killpg(up.pid, signal.SIGKILL)
        if os.environ.get("KEEP_FILES"):
            print(f"files are kept in {self.directory}")
        else:
            shutil.rmtree(self.directory, ignore_errors=True)

    def start_cli(self, *arguments, link=None):
        """Starts `cuckoo ARGUMENTS`. Its output goes to the result's log_path."""
        descriptor, log_path = tempfile.mkstemp(".log", f"{arguments[0]}-", self.directory)
        process = subprocess.Popen(
            [self.prefix / "bin/cuckoo", *map(str, arguments)],
            env={**os.environ, "CUCKOO_CONFIG": str(self.config_path)},
            stdin=subprocess.DEVNULL,
            stdout=descriptor,
            stderr=descriptor,
            start_new_session=True,
            restore_signals=False,  # SIGXFSZ stays ignored, so RLIMIT_FSIZE makes writes fail.
        )
        os.close(descriptor)
        process.log_path = Path(log_path)
        self.processes.append(process)
        if link:
            self.proxy.links_by_pid[process.pid] = link
        return process

    def run_cli(self, *arguments):
        """Runs `cuckoo ARGUMENTS`, and returns its exit status and output."""
        process = self.start_cli(*arguments)
        return process.wait(120), process.log_path.read_text().strip()

    def call_api(self, path, body=None, token=None):
        """Sends a GET, or a POST if body is given. Returns parsed JSON, or else bytes."""
        request = urllib.request.Request(
            self.api_url + path,
            None if body is None else json.dumps(body).encode(),
            {"Authorization": f"Bearer {token or self.api_key}"},
        )
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        try:
            with opener.open(request, timeout=60) as response:
                is_json = "json" in response.headers.get_content_type()
                return json.load(response) if is_json else response.read()
        except urllib.error.HTTPError as error:
            raise ApiError(f"{path}: status {error.code}: {error.read().decode()}") from None

    def list_nodes(self):
        return self.call_api("/v1/status")["nodes"]

    def pause_process(self, pid):
        self.paused_pids.add(pid)
        os.kill(pid, signal.SIGSTOP)

    def resume_process(self, pid):
        os.kill(pid, signal.SIGCONT)
        self.paused_pids.discard(pid)

    def create_room(self):
        def try_creation():
            with contextlib.suppress(ApiError):
                return self.call_api("/v1/rooms", {"seat_count": 4})

        return Room(self, wait_until(try_creation, 30, "the admission of a room")["room_id"])


class Room:
    """One room, which records at most one take."""

    def __init__(self, cluster, room_id):
        self.cluster = cluster
        self.id = room_id
        self.take_id = None

    def get_state(self):
        return self.cluster.call_api(f"/v1/rooms/{self.id}")

    def find_member(self, user_id):
        members = self.get_state()["members"]
        return next((member for member in members if member["user_id"] == user_id), None)

    def create_ticket(self, user_id, role="singer"):
        body = {"user_id": user_id, "role": role}
        return self.cluster.call_api(f"/v1/rooms/{self.id}/tickets", body)["ticket"]

    def send_command(self, kind, ticket=None, **fields):
        """Sends a command as the backend, or as the member who holds ticket."""
        path = "/v1/member/commands" if ticket else f"/v1/rooms/{self.id}/commands"
        return self.cluster.call_api(path, {"kind": kind, **fields}, ticket)

    def join_phone(self, user_id, role="singer", ticket=None, link=None, **device_options):
        """Returns a connected Phone. device_options are the arguments of Device."""
        phone = Phone(self.cluster, ticket or self.create_ticket(user_id, role), device_options)
        if link:
            self.cluster.proxy.links_by_pid[phone.process.pid] = link
        phone.call_device("start_client")
        wait_until(lambda: phone.get_status()["is_connected"], 20, f"{user_id} to connect")
        return phone

    def join_cli(self, command, user_id, *arguments, link=None):
        """Starts `cuckoo sing` or `cuckoo listen`, and waits until it has joined or exited."""
        process = self.cluster.start_cli(command, self.id, "--name", user_id, *arguments, link=link)
        wait_until(
            lambda: process.poll() is not None or self.find_member(user_id),
            40,
            f"{user_id} to join",
        )
        return process

    def play_song(self):
        """Begins the take. Returns the approximate monotonic time of song position 0."""
        time.sleep(1.5)  # The members' clock estimates settle.
        self.send_command("play")
        state = wait_until(
            lambda: (state := self.get_state()).get("frame_index", 0) > 0 and state, 10, "playback"
        )
        self.take_id = state["take_id"]
        return time.monotonic() - state["frame_index"] / FRAME_RATE

    def get_take(self):
        return self.cluster.call_api(f"/v1/takes/{self.take_id}")

    def wait_for_take(self, timeout_s=60):
        """Returns the take once it is finished."""

        def get_finished_take():
            with contextlib.suppress(ApiError):
                return (take := self.get_take())["state"] == "finished" and take

        return wait_until(get_finished_take, timeout_s, f"take {self.take_id} to finish")

    def find_participant(self, user_id):
        participants = self.wait_for_take()["description"]["participants"]
        return next((entry for entry in participants if entry["user_id"] == user_id), None)

    def list_stored_frames(self, user_id):
        """Returns the frame index of each frame that the finished take stores for user_id."""
        member_id = self.find_participant(user_id)["member_id"]
        return [
            run["first_frame_index"] + offset
            for stem in self.get_take()["stems"]
            if stem["member_id"] == member_id
            for run in stem["ranges"]
            for offset in range(run["frame_count"])
        ]

    def read_stem(self, user_id):
        """Returns the samples of user_id in the finished take; empty if there is no stem."""
        if not (participant := self.find_participant(user_id)):
            return np.zeros(0)
        path = f"/v1/takes/{self.take_id}/stems/{participant['member_id']}"
        return read_wav(self.cluster.call_api(path))


# Virtual phone. The structures follow cuckoo.h, with zeroed space for fields that it may append.

RESERVED_FIELD = ("reserved", ctypes.c_uint8 * 4096)
TEXT = ctypes.c_char * 129
FLOAT_POINTER = ctypes.POINTER(ctypes.c_float)
BACKING_READER = ctypes.CFUNCTYPE(
    None, ctypes.c_void_p, ctypes.c_int64, FLOAT_POINTER, ctypes.c_size_t
)
CUCKOO_OK = 0
CUCKOO_EVENT_ENDED = 2


class CuckooConfig(ctypes.Structure):
    _fields_ = [
        ("coordinators", ctypes.POINTER(ctypes.c_char_p)),
        ("coordinator_count", ctypes.c_size_t),
        ("ticket", ctypes.c_char_p),
        ("ca_file", ctypes.c_char_p),
        ("read_backing", BACKING_READER),
        RESERVED_FIELD,
    ]


class CuckooEvent(ctypes.Structure):
    _fields_ = [("type", ctypes.c_int), ("result", ctypes.c_int), RESERVED_FIELD]


class CuckooMember(ctypes.Structure):
    _fields_ = [
        ("user_id", TEXT),
        ("name", TEXT),
        ("is_singer", ctypes.c_bool),
        ("is_muted", ctypes.c_bool),
        ("is_ready", ctypes.c_bool),
        ("gain_db", ctypes.c_float),
    ]


class CuckooStatus(ctypes.Structure):
    _fields_ = [
        ("is_playing", ctypes.c_bool),
        ("take_id", ctypes.c_char * 32),
        ("song_id", TEXT),
        ("track_hash", TEXT),
        ("member_count", ctypes.c_size_t),
        ("members", CuckooMember * 8),
        ("is_connected", ctypes.c_bool),
        ("round_trip_ms", ctypes.c_double),
        ("lead_ms", ctypes.c_double),
        ("playout_delay_ms", ctypes.c_double),
        ("drift_ppm", ctypes.c_int),
        ("concealed_frame_count", ctypes.c_uint64),
        ("saved_frame_count", ctypes.c_uint64),
        ("unsaved_frame_count", ctypes.c_uint64),
        ("abandoned_frame_count", ctypes.c_uint64),
        RESERVED_FIELD,
    ]


class Recording:
    """What a sound card played: per block, its monotonic time, backing position and samples."""

    def __init__(self, blocks, card_rate_hz):
        times, positions, outputs = zip(*blocks)
        self.times = np.array(times) + DEVICE_LATENCY_MS / 1000
        self.positions = np.array(positions)
        self.output = np.concatenate(outputs)
        self.card_rate_hz = card_rate_hz

    def get_position_time(self, position):
        """Returns the time at which the backing track first reached position."""
        index = max(1, np.searchsorted(np.maximum.accumulate(self.positions), position)) - 1
        offset = min(position - self.positions[index], BLOCK_SAMPLES)
        return self.times[index] + offset / self.card_rate_hz

    def list_skipped_frames(self):
        """Returns the indexes of the frames around each forward jump of at most 1 s.

        A client jumps when the host stalls its callbacks, and captures nothing for those frames.
        """
        positions = self.positions[self.positions >= 0]
        return [
            frame_index
            for start, end in zip(positions, positions[1:])
            if 1.5 * BLOCK_SAMPLES < end - start <= SAMPLE_RATE
            for frame_index in range(start // FRAME_SAMPLES - 1, end // FRAME_SAMPLES + 2)
        ]

    def get_output(self, start_time, end_time):
        """Returns the output between two monotonic times, at a true rate of SAMPLE_RATE."""
        block_indexes = np.arange(len(self.times)) * BLOCK_SAMPLES
        start, end = np.interp([start_time, end_time], self.times, block_indexes).astype(int)
        if self.card_rate_hz == SAMPLE_RATE or start == end:
            return self.output[start:end]
        indexes = np.arange(start, end, self.card_rate_hz / SAMPLE_RATE)
        return np.interp(indexes, np.arange(start, end), self.output[start:end])


class Device:
    """A libcuckoo client and its full-duplex sound card. It runs in a Phone's process.

    voice: samples by song position, sung in time with the backing track as the card plays it.
    tone_hz: instead of voice, a continuous tone, also between songs.
    backing: samples by song position. card_rate_hz: the true rate of the card.
    """

    def __init__(
        self, prefix, urls, ticket, voice=None, tone_hz=None, backing=None, card_rate_hz=SAMPLE_RATE
    ):
        self.voice, self.tone_hz, self.backing = voice, tone_hz, backing
        self.card_rate_hz = card_rate_hz
        self.library = ctypes.CDLL(str(min(prefix.glob("lib*/**/libcuckoo.so*"))))
        self.library.cuckoo_get_error_message.restype = ctypes.c_char_p
        self.library.cuckoo_get_backing_position.restype = ctypes.c_int64
        self.urls = (ctypes.c_char_p * len(urls))(*[url.encode() for url in urls])
        self.reader = BACKING_READER() if backing is None else BACKING_READER(self._read_backing)
        self.config = CuckooConfig(self.urls, len(urls), ticket.encode(), None, self.reader)
        self.client = ctypes.c_void_p()
        self.blocks = []
        self.blocks_to_miss = 0
        self.tone_gain = self.target_gain = 1.0
        self.end_result = None
        self.error_messages = []

    def start_client(self):
        if self.library.cuckoo_create_client(ctypes.byref(self.config), ctypes.byref(self.client)):
            raise RuntimeError(self.library.cuckoo_get_error_message().decode())
        latency_ms = ctypes.c_double(DEVICE_LATENCY_MS)
        self.library.cuckoo_set_device_latency(self.client, latency_ms, latency_ms)
        for target in (self._run_sound_card, self._read_events):
            threading.Thread(target=target, daemon=True).start()

    def _read_backing(self, _user_data, position, samples, sample_count):
        excerpt = self.backing[max(0, position):max(0, position + sample_count)]
        offset = max(0, -position)
        np.ctypeslib.as_array(samples, [sample_count])[offset:offset + len(excerpt)] = excerpt

    def _capture_block(self, block_index):
        offsets = np.arange(BLOCK_SAMPLES)
        if self.tone_hz:
            times = (block_index * BLOCK_SAMPLES + offsets) / SAMPLE_RATE
            max_changes = (offsets + 1) / TONE_RAMP_SAMPLES
            gains = self.tone_gain + np.clip(
                self.target_gain - self.tone_gain, -max_changes, max_changes
            )
            self.tone_gain = gains[-1]
            tone = VOICE_AMPLITUDE * np.sin(2 * np.pi * self.tone_hz * times)
            return (gains * tone).astype(np.float32)
        if self.voice is None or len(self.blocks) < 2 or self.blocks[-2][1] < 0:
            return np.zeros(BLOCK_SAMPLES, np.float32)
        # This block was sung against the output of two blocks ago, which is the device latency.
        start, end = self.blocks[-2][1], self.blocks[-1][1]
        step = (end - start) / BLOCK_SAMPLES if 0 < end - start < 1.5 * BLOCK_SAMPLES else 1
        indexes = np.round(start + step * offsets).astype(int)
        samples = self.voice.take(indexes, mode="clip")
        return np.where(indexes < len(self.voice), samples, 0).astype(np.float32)

    def _run_sound_card(self):
        start_time = time.monotonic()
        for block_index in range(sys.maxsize):
            callback_time = start_time + block_index * BLOCK_SAMPLES / self.card_rate_hz
            microphone = self._capture_block(block_index)
            speaker = np.zeros(BLOCK_SAMPLES, np.float32)
            sleep_until(callback_time)
            if self.blocks_to_miss > 0:
                self.blocks_to_miss -= 1
                continue
            self.library.cuckoo_process_audio(
                self.client,
                microphone.ctypes.data_as(FLOAT_POINTER),
                speaker.ctypes.data_as(FLOAT_POINTER),
                ctypes.c_size_t(BLOCK_SAMPLES),
            )
            position = self.library.cuckoo_get_backing_position(self.client)
            self.blocks.append((callback_time, position, speaker))

    def _read_events(self):
        while self.end_result is None:
            event = CuckooEvent()
            if self.library.cuckoo_wait_for_event(self.client, ctypes.byref(event), 200) & 0xFF:
                if event.result != CUCKOO_OK:
                    self.error_messages.append(self.library.cuckoo_get_error_message().decode())
                if event.type == CUCKOO_EVENT_ENDED:
                    self.end_result = event.result

    def get_status(self):
        """Returns the numbers of CuckooStatus, end_result, and all text of statuses and errors."""
        status = CuckooStatus()
        self.library.cuckoo_get_status(self.client, ctypes.byref(status))
        fields = {name: getattr(status, name) for name, _ in status._fields_}
        numbers = {name: value for name, value in fields.items() if isinstance(value, (int, float))}
        texts = [text.decode() for text in re.findall(rb"[ -~]{5,}", bytes(status))]
        return {**numbers, "end_result": self.end_result, "texts": texts + self.error_messages}

    def get_recording(self):
        return Recording(list(self.blocks), self.card_rate_hz)

    def set_muted(self, is_muted):
        self.library.cuckoo_set_muted(self.client, ctypes.c_bool(is_muted))

    def ramp_tone_gain(self, gain):
        self.target_gain = gain

    def miss_blocks(self, block_count):
        """Omits the next block_count callbacks, as after an overrun and underrun."""
        self.blocks_to_miss = block_count

    def begin_leave(self):
        self.library.cuckoo_leave_room(self.client)


def serve_device(connection, arguments, device_options):
    sys.setswitchinterval(0.0005)
    device = Device(*arguments, **device_options)
    with contextlib.suppress(EOFError):
        while True:
            method_name, method_arguments = connection.recv()
            connection.send(getattr(device, method_name)(*method_arguments))
    os._exit(0)


class Phone:
    """A Device in its own process, so that no other Python code delays its callbacks."""

    def __init__(self, cluster, ticket, device_options):
        context = multiprocessing.get_context("spawn")
        self.ticket = ticket
        self.connection, child_connection = context.Pipe()
        arguments = cluster.prefix, cluster.client_urls, ticket
        self.process = context.Process(
            target=serve_device, args=(child_connection, arguments, device_options), daemon=True
        )
        self.process.start()
        child_connection.close()
        cluster.phones.append(self)

    def call_device(self, method_name, *arguments):
        self.connection.send((method_name, arguments))
        if not self.connection.poll(30):
            raise TimeoutError(f"Device.{method_name} did not return within 30 s")
        return self.connection.recv()

    def get_status(self):
        return self.call_device("get_status")

    def get_recording(self):
        """Delays the callbacks while it copies, so call it after the measured interval."""
        return self.call_device("get_recording")

    def leave_room(self, timeout_s=60):
        """Returns the status after CUCKOO_EVENT_ENDED, or after timeout_s with end_result None."""
        self.call_device("begin_leave")
        poll_until(lambda: self.get_status()["end_result"] is not None, timeout_s)
        return self.get_status()
