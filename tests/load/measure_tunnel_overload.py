"""A mixer must admit no more singers than it can serve through TLS tunnels.

Trigger: one mixer on one core of its own, with its calibrated seat limit, is offered rooms for 85%
of that limit (what a mixer of a large cluster admits). Every singer reaches it through its TLS
tunnel, as when a firewall blocks UDP. A proxy turns each load client's datagrams into a tunnel of
its own. Right result: the rooms that are admitted meet `lag` (p99 250 ms, 3% concealed),
`command_order` and `all_saved`. Refusing rooms is right too.
Control: the same proxy forwards the datagrams over UDP.
Needs 8 CPUs, of which the mixer gets one.
"""

import contextlib
import json
import multiprocessing
import os
import resource
import select
import socket
import ssl
import struct
import time
from pathlib import Path

from measurement import Verdict, run_measurement
from support.cluster import CLIENT_PORT, UNUSED_PORT, Cluster, get_port
from support.polling import wait_until
from support.sandbox import Sandbox

PROXY_PROCESS_COUNT = 4
WORKLOAD = """
name = "tunnels"
seed = 1
duration_s = 22
sealing_period_s = 20
[cluster]
mixers = 1
[links.wired]
delay_ms = 10
jitter_ms = 1
[[rooms]]
capacity_fraction = 0.85
singers = { 2 = 0.30, 3 = 0.24, 4 = 0.18, 5 = 0.11, 6 = 0.08, 7 = 0.04, 8 = 0.05 }
links = { wired = 1.0 }
audio_fraction = 0.001
start_s = [0, 8]
"""


def serve_proxy(listen_port, mixer_port, uses_tunnel, end_time):
    listener = socket.socket(type=socket.SOCK_DGRAM)
    listener.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEPORT, 1)
    listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
    listener.bind(("127.0.0.1", listen_port))
    listener.setblocking(False)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE  # As docs/protocol.md says.
    poller = select.epoll()
    poller.register(listener, select.EPOLLIN)
    upstreams_by_source, flows_by_descriptor, handshaking_sources = {}, {}, set()

    def open_flow(source):
        upstream = socket.socket(type=socket.SOCK_STREAM if uses_tunnel else socket.SOCK_DGRAM)
        upstream.connect(("127.0.0.1", mixer_port))
        upstream.setblocking(False)
        if uses_tunnel:
            upstream.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            upstream = context.wrap_socket(upstream, do_handshake_on_connect=False)
            handshaking_sources.add(source)
        upstreams_by_source[source] = upstream
        flows_by_descriptor[upstream.fileno()] = upstream, source, bytearray()
        poller.register(upstream, select.EPOLLIN)
        forward_downlink(*flows_by_descriptor[upstream.fileno()])

    def forward_uplinks():
        for _ in range(64):
            datagram, source = listener.recvfrom(2048)
            if source not in upstreams_by_source:
                open_flow(source)
            if source not in handshaking_sources:
                prefix = struct.pack("<H", len(datagram)) if uses_tunnel else b""
                upstreams_by_source[source].send(prefix + datagram)

    def forward_downlink(upstream, source, buffer):
        try:
            if source in handshaking_sources:
                upstream.do_handshake()
                handshaking_sources.remove(source)
                upstream.send(struct.pack("<HH", 2, listen_port))
            elif not uses_tunnel:
                listener.sendto(upstream.recv(2048), source)
            elif data := upstream.recv(16384):
                buffer += data
                while len(buffer) >= (end := 2 + int.from_bytes(buffer[:2], "little")):
                    listener.sendto(buffer[2:end], source)
                    del buffer[:end]
            else:
                raise ConnectionResetError
        except (BlockingIOError, ssl.SSLWantReadError):
            pass
        except OSError:
            del flows_by_descriptor[upstream.fileno()], upstreams_by_source[source]
            handshaking_sources.discard(source)
            upstream.close()

    while time.monotonic() < end_time:
        for descriptor, _ in poller.poll(1):
            if descriptor in flows_by_descriptor:
                forward_downlink(*flows_by_descriptor[descriptor])
            else:
                with contextlib.suppress(OSError, KeyError):
                    forward_uplinks()


def measure_thread_cpu_percents(pids):
    def read_times():
        paths = [path for pid in pids for path in Path(f"/proc/{pid}/task").iterdir()]
        return {path: int((path / "schedstat").read_text().split()[0]) for path in paths}

    start_times = read_times()
    time.sleep(2)
    return [
        f"{(path / 'comm').read_text().strip()} {(end_time - start_times[path]) / 2e7:.0f}%"
        for path, end_time in read_times().items()
    ]


def run_load(prefix, mixer_core, uses_tunnel):
    proxy_port, mixer_port = UNUSED_PORT, get_port("mixer-0", CLIENT_PORT)
    with contextlib.closing(Sandbox(prefix, is_on_disk=True)) as sandbox:
        cluster = Cluster(sandbox)
        cluster.settings["mixer"] = {
            "thread_seat_limit": 0, "media_advertise": [f"127.0.0.1:{proxy_port}"]}
        cluster.wrappers["mixer-0"] = ["taskset", "-c", mixer_core]
        cluster.start(mixer_count=1)
        arguments = proxy_port, mixer_port, uses_tunnel, time.monotonic() + 150
        proxies = [
            multiprocessing.Process(target=serve_proxy, args=arguments, daemon=True)
            for _ in range(PROXY_PROCESS_COUNT)
        ]
        for proxy in proxies:
            proxy.start()
        workload_path, output_directory = sandbox.directory / "load.toml", sandbox.directory / "out"
        workload_path.write_text(WORKLOAD)
        command = [prefix / "bin/cuckoo-harness", "run", workload_path, "--jobs", 4]
        command += ["--config", cluster.config_path, "--output-dir", output_directory]
        harness = sandbox.start_process("harness", command)
        wait_until(lambda: "starting" in harness.log_path.read_text(), "the start of the load")
        time.sleep(15)
        pids = [cluster.nodes["mixer-0"].pid, *(proxy.pid for proxy in proxies)]
        print(f"tunnel={uses_tunnel}: CPU of control, tunnel and mix threads, and of the proxies:")
        print(" ", measure_thread_cpu_percents(pids))
        status = cluster.api.call("GET", "/v1/status")
        print(
            " ", {key: status[key] for key in ("reserved_seats", "seat_capacity", "refusal_reason")}
        )
        harness.wait(130)
        for proxy in proxies:
            proxy.kill()
            proxy.join()
        report = json.loads((output_directory / "report.json").read_text())
    failed_checks = [
        n for n in ("lag", "command_order", "all_saved") if report["checks"][n]["violations"]
    ]
    figure = (
        f"{report['peak_singers']} singers, {report['rooms_refused']} rooms refused, lag p99 "
        f"{report['mix_lag_ms']['p99']:.0f} ms, {report['concealed_percent']:.1f}% concealed, save "
        f"p99 {report['save_latency_ms']['p99']:.0f} ms, command p99 "
        f"{report['command_latency_ms']['p99']:.0f} ms, failed checks {failed_checks}"
    )
    print(f"  {figure}; invalid: {report['invalid_reasons']}")
    return not failed_checks, figure


def measure(prefix):
    _, file_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (file_limit, file_limit))
    *other_cores, mixer_core = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, other_cores)
    is_correct, figure = run_load(prefix, mixer_core, True)
    return Verdict(is_correct, figure, run_load(prefix, mixer_core, False)[0])


if __name__ == "__main__":
    run_measurement(measure)
