"""Two indexers are paused under load until etcd has compacted its history, and then resume.

coordinator-0's link to etcd carries 1 MB/s in the first 1.5 s after that.
Control: coordinator-1, whose link has no limit.

Right (C14, C16, A6): both return the events and rooms that coordinator-2 returns.
"""

import contextlib
import signal
import socket
import subprocess
import threading
import time
import tomllib
from pathlib import Path

import large_testbed
from testbed import get_port, wait_until

ROOM_COUNT = 300
THREAD_COUNT = 60
LIMITED_BYTES_PER_S = 1e6
SONG_COMMAND = {"kind": "set_song", "song": {"id": "s" * 128, "track_hash": "h" * 128}}


def start_thread(function, *arguments):
    threading.Thread(target=function, args=arguments, daemon=True).start()


def copy_stream(source, target, is_limited):
    with contextlib.suppress(OSError):
        while data := source.recv(16384):
            target.sendall(data)
            if is_limited.is_set():
                time.sleep(len(data) / LIMITED_BYTES_PER_S)
    with contextlib.suppress(OSError):
        target.shutdown(socket.SHUT_RDWR)


def serve_proxy(listener, port, is_limited):
    while True:
        client, _ = listener.accept()
        server = socket.create_connection(("127.0.0.1", port))
        for source, target in ((client, server), (server, client)):
            target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            start_thread(copy_stream, source, target, is_limited)


def restart_behind_proxy(testbed, name, is_limited):
    path, endpoints = testbed.data_directory / name / "node.toml", []
    for endpoint in tomllib.loads(path.read_text())["etcd_endpoints"]:
        listener = socket.create_server(("127.0.0.1", 0))
        start_thread(serve_proxy, listener, get_port(endpoint), is_limited)
        endpoints.append(f"https://127.0.0.1:{listener.getsockname()[1]}")
    path.write_text(large_testbed.replace_settings(path.read_text(), etcd_endpoints=endpoints))
    testbed.stop_node(name, signal.SIGTERM)
    testbed.start_node(name)
    wait_until(lambda: testbed.is_ready(name), 30, f"/readyz of {name}")


def list_events(testbed, cursor, coordinator):
    events = []
    while True:
        path = f"/v1/events?limit=1000&cursor={cursor}"
        page = testbed.require_api("GET", path, coordinator=coordinator)
        if not page["events"]:
            return events
        events += [(event["type"], event["room_id"], event["sequence"]) for event in page["events"]]
        cursor = page["cursor"]


def is_compacted(testbed, revision):
    try:
        testbed.run_etcdctl("get", f"--rev={revision}", "probe")
    except subprocess.CalledProcessError:
        return True
    time.sleep(1)
    return False


def check_case(testbed):
    # In this network namespace only. Loopback's buffers otherwise grow to several MB.
    for name in ("tcp_rmem", "tcp_wmem"):
        Path("/proc/sys/net/ipv4", name).write_text("4096 131072 262144")
    is_limited = threading.Event()
    restart_behind_proxy(testbed, "coordinator-0", is_limited)
    restart_behind_proxy(testbed, "coordinator-1", threading.Event())
    cursor = testbed.require_api("GET", "/v1/events")["cursor"]
    room_ids = [testbed.create_room(seat_count=2) for _ in range(ROOM_COUNT)]
    period_s = 0.5

    def send_commands(index):
        time.sleep(0.1 * index / THREAD_COUNT)
        while period_s:
            for room_id in room_ids[index::THREAD_COUNT]:
                end_time = time.monotonic() + period_s * THREAD_COUNT / ROOM_COUNT + index / 1e4
                path = f"/v1/rooms/{room_id}/commands"
                testbed.call_api("POST", path, SONG_COMMAND, coordinator=2)
                time.sleep(max(0, end_time - time.monotonic()))

    for index in range(THREAD_COUNT):
        start_thread(send_commands, index)
    time.sleep(24)
    paused = [testbed.nodes[f"coordinator-{index}"] for index in (0, 1)]
    for process in paused:
        process.send_signal(signal.SIGSTOP)
    time.sleep(3)
    period_s = 2
    time.sleep(27)
    period_s = 0
    for room_id in room_ids[:100]:
        path = f"/v1/rooms/{room_id}/commands"
        testbed.require_api("POST", path, {"kind": "close"}, coordinator=2)
    revision = testbed.run_etcdctl("get", "probe")["header"]["revision"]
    wait_until(lambda: is_compacted(testbed, revision), 150, "the compaction")
    # The control resumes first, because it would otherwise copy coordinator-0's incomplete feed.
    paused[1].send_signal(signal.SIGCONT)
    time.sleep(6)
    is_limited.set()
    paused[0].send_signal(signal.SIGCONT)
    time.sleep(1.5)
    is_limited.clear()
    time.sleep(12)
    counts = []
    for index in range(3):
        rooms = testbed.require_api("GET", "/v1/rooms?limit=1000", coordinator=index)["rooms"]
        events = [e for e in list_events(testbed, cursor, index) if e[1] in room_ids[:100]]
        counts.append((len(events), sum(room["room_id"] in room_ids[:100] for room in rooms)))
    return (
        counts[0] == counts[2],
        f"of 100 closed rooms, (events, listed rooms) by coordinator: {counts}",
        counts[1] == counts[2],
    )


if __name__ == "__main__":
    large_testbed.run_case(check_case, 12000, up_arguments=["--thread-seat-limit=2000"])
