#!/usr/bin/env python3
"""Sends range requests for kept renditions through links to one coordinator, and to nginx for the
same files. Prints the rate, the latency and each role's CPU time per request.

Run it from the repository root after scripts/build. It needs wrk and nginx.
"""

import argparse
import json
import subprocess
import sys
import threading
import time
import tomllib
import urllib.request
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from typing import Any

sys.path.append("benchmarks")
from cluster_size import list_children, read_cpu_seconds  # noqa: E402

RANGE_BYTES = 65536
NGINX_CONFIG = """daemon off; master_process off; pid nginx.pid; events {}
http { access_log off; sendfile on; keepalive_requests 1000000;
       server { listen 127.0.0.1:%d; root files; } }"""


class Api:
    def __init__(self, config_path: Path) -> None:
        config = tomllib.loads(config_path.read_text())
        self.origin: str = config["coordinators"][0]
        self.headers = {"Authorization": f"Bearer {config['api_key']}"}

    def read_body(self, path: str, method: str = "GET", body: object = None) -> bytes:
        data = None if body is None else json.dumps(body).encode()
        request = urllib.request.Request(self.origin + path, data, self.headers, method=method)
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request) as response:
            return bytes(response.read())

    def call(self, path: str, method: str = "GET", body: object = None) -> Any:
        return json.loads(self.read_body(path, method, body))

    def list_take_paths(self) -> list[str]:
        pages = [self.call("/v1/takes")]
        while "next_page_token" in pages[-1]:
            pages.append(self.call(f"/v1/takes?page_token={pages[-1]['next_page_token']}"))
        return [f"/v1/takes/{take['take_id']}" for page in pages for take in page["takes"]]


@contextmanager
def run_server(*command: str | Path) -> Iterator[subprocess.Popen[bytes]]:
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as process:
        try:
            yield process
        finally:
            process.terminate()


@contextmanager
def render_continuously(api: Api, take_paths: list[str]) -> Iterator[None]:
    """Each saved mix makes the next download a new render."""
    is_stopped = threading.Event()

    def render_takes() -> None:
        while not is_stopped.is_set():
            mix = {"fade_out_ms": time.time_ns() // 10**6 % 5000}
            for path in take_paths:
                api.call(f"{path}/saved-mix", "PUT", mix)
                api.read_body(f"{path}/rendition")

    thread = threading.Thread(target=render_takes)
    thread.start()
    try:
        yield
    finally:
        is_stopped.set()
        thread.join()


def read_role_cpu_seconds(processes: list[Path]) -> dict[str, float]:
    seconds: Counter[str] = Counter()
    for process in processes:
        program, argument, *_ = (process / "cmdline").read_text().split("\0")
        name = Path(program.split(":")[0]).name
        role = argument if name.startswith("cuckoo") else name
        seconds[role] += read_cpu_seconds(process)  # type: ignore[assignment]
    return dict(seconds)


def measure_load(name: str, origin: str, paths_file: Path, processes: list[Path],
                 connection_count: int, pause_ms: int, duration_s: int) -> None:
    start_seconds = read_role_cpu_seconds(processes)
    output = subprocess.check_output([
        "wrk", "-t1", f"-c{connection_count}", f"-d{duration_s}", "-s",
        "benchmarks/api/playback_requests.lua", origin, "--", paths_file, str(pause_ms)], text=True)
    count, byte_count, error_count, median_us, p99_us = map(int, output.splitlines()[-1].split())
    if error_count or byte_count < count * RANGE_BYTES:
        sys.exit(f"{name}: {error_count} errors, and {byte_count} bytes in {count} responses")
    costs = [f"{role} {1e6 * (seconds - start_seconds[role]) / count:.0f}"
             for role, seconds in read_role_cpu_seconds(processes).items() if role != "mixer"]
    print(f"{name}: {count / duration_s:.0f} requests/s, median {median_us / 1000:.1f} ms, "
          f"p99 {p99_us / 1000:.1f} ms; CPU us per request: {', '.join(costs)}", flush=True)


def prepare_files(api: Api, take_paths: list[str], directory: Path) -> None:
    """Renders each take, and lists its path on the coordinator and on nginx."""
    (directory / "files").mkdir(exist_ok=True)
    link_paths = [api.call(f"{path}/links", "POST")["rendition_path"] for path in take_paths]
    with ThreadPoolExecutor(8) as pool:
        for index, content in enumerate(pool.map(api.read_body, link_paths)):
            (directory / f"files/{index}").write_bytes(content)
    (directory / "links.txt").write_text("\n".join(link_paths))
    (directory / "files.txt").write_text("\n".join(f"/{index}" for index in range(len(link_paths))))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="Keeps the recorded takes for later runs")
    parser.add_argument("--program", default="build/release/bin/cuckoo")
    parser.add_argument("--base-port", type=int, default=7400)
    parser.add_argument("--duration-s", type=int, default=10)
    parser.add_argument("--archive", action="store_true", help="As for `cuckoo up`")
    options = parser.parse_args()
    directory = options.directory.resolve()
    config_path = directory / "data/client.toml"
    is_new = not (directory / "harness").exists()
    config_path.unlink(missing_ok=True)
    with run_server(options.program, "up", "--data-dir", config_path.parent, "--coordinators=1",
                    f"--base-port={options.base_port}", "--thread-seat-limit=400",
                    *(["--archive"] if options.archive else [])) as cluster:
        while not config_path.exists() and cluster.poll() is None:
            time.sleep(0.1)
        if is_new:  # The verdict on the live mix does not matter here.
            subprocess.run(["build/release/bin/cuckoo-harness", "run", "workloads/playback.toml",
                            "--config", config_path, "--output-dir", directory / "harness"])
        api = Api(config_path)
        take_paths = api.list_take_paths()
        prepare_files(api, take_paths[4:], directory)
        print(f"{len(take_paths) - 4} takes")
        load = (api.origin, directory / "links.txt", list_children(cluster.pid))
        measure_load("paced", *load, 400, 72, options.duration_s)
        with render_continuously(api, take_paths[:4]):
            measure_load("paced, beside renders", *load, 400, 72, options.duration_s)
        measure_load("saturated", *load, 128, 0, options.duration_s)

    nginx_port = options.base_port + 99
    (directory / "nginx.conf").write_text(NGINX_CONFIG % nginx_port)
    with run_server("/usr/sbin/nginx", "-p", directory, "-cnginx.conf", "-estderr") as nginx:
        time.sleep(1)
        load = (f"http://127.0.0.1:{nginx_port}", directory / "files.txt",
                [Path(f"/proc/{nginx.pid}")])
        measure_load("nginx, paced", *load, 400, 72, options.duration_s)
        measure_load("nginx, saturated", *load, 128, 0, options.duration_s)


if __name__ == "__main__":
    main()
