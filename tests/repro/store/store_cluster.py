"""Support code of the take store scripts. It uses only the CLI, the HTTP API and signals.

A script runs its control and its case at the same time, each on its own `cuckoo up` cluster with 50
ports. Scripts that fill a disk put each store on a tmpfs in a private mount namespace, so they need
root or unprivileged user namespaces.
"""

import base64
import concurrent.futures
import contextlib
import http.client
import json
import os
import re
import signal
import subprocess
import sys
import time
import tomllib
import traceback
import urllib.request
from pathlib import Path

import stage

MIB = 1 << 20
PORTS_PER_CLUSTER = 50
FIRST_ADDED_STORE_PORT_OFFSET = 40
DISK_BYTES = 1500 * MIB  # Any size below 2 GiB gives a store the placement weight 1.


def enter_mount_namespace():
    """Executes the script again in a private mount namespace."""
    if os.environ.get("CUCKOO_REPRO_HAS_MOUNT_NAMESPACE"):
        return
    os.environ["CUCKOO_REPRO_HAS_MOUNT_NAMESPACE"] = "1"
    flags = "-m" if os.geteuid() == 0 else "-rm"
    os.execvp("unshare", ["unshare", flags, sys.executable, *sys.argv])


def run_control_and_case(run_scenario, default_base_port):
    """Calls run_scenario(cluster, has_trigger), which returns (is_correct, figure), twice."""
    if len(sys.argv) not in (2, 3):
        sys.exit(f"usage: {sys.argv[0]} INSTALL_PREFIX [BASE_PORT]")
    base_port = int(sys.argv[2]) if len(sys.argv) == 3 else default_base_port
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    sys.stdout.reconfigure(line_buffering=True)

    executor = concurrent.futures.ThreadPoolExecutor(2)
    try:
        with contextlib.ExitStack() as stack:
            futures = []
            for has_trigger, label in [(False, "control"), (True, "case")]:
                port = base_port + PORTS_PER_CLUSTER * has_trigger
                cluster = StoreCluster(Path(sys.argv[1]).resolve(), port, label)
                stack.callback(cluster.close)
                futures.append(executor.submit(run_scenario, cluster, has_trigger))
            control, case = [future.result() for future in futures]
    except BaseException as error:
        traceback.print_exc()
        print(f"ERROR: {error!r}")
        os._exit(1)  # The other scenario's thread may still be running.
    print(f"control: {control[1]}")
    label = "CONTROL FAILED" if not control[0] else "PASS" if case[0] else "FAIL"
    print(f"{label}: {case[1]}")
    sys.exit(0 if label == "PASS" else 1)


def is_running(pid):
    try:
        return Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()[0] != "Z" or (
            len(os.listdir(f"/proc/{pid}/task")) > 1
        )
    except OSError:
        return False


class StoreCluster(stage.Cluster):
    """A cluster whose nodes can be stopped, restarted and added."""

    def __init__(self, prefix, base_port, label):
        super().__init__(prefix, base_port)
        self.label = label
        self.start_time = time.monotonic()
        self.pids_by_node = {}
        self.mount_points = []
        self.uses_small_disks = False
        self.added_store_count = 0

    def log_step(self, message):
        print(f"{self.label} {time.monotonic() - self.start_time:5.1f} s: {message}\n", end="")

    def start_cluster(self, store_count=3, uses_small_disks=False, up_arguments=()):
        self.uses_small_disks = uses_small_disks
        for index in range(store_count * uses_small_disks):
            self.mount_disk(f"store-{index}")
        up = self.start_cli(
            *("up", "--data-dir", self.data_directory, "--base-port", self.base_port),
            *("--stores", store_count, "--coordinators", 1, *up_arguments),
        )
        stage.wait_until(
            lambda: self.config_path.exists() or up.poll() is not None, 90, "client.toml"
        )
        if up.poll() is not None:
            raise RuntimeError(f"cuckoo up exited with {up.returncode}: {up.log_path.read_text()}")
        config = tomllib.loads(self.config_path.read_text())
        self.api_key, self.api_url = config["api_key"], config["coordinators"][0]
        self.client_urls = config["coordinators"]
        self.pids_by_node = {node["id"]: node["pid"] for node in self.list_nodes()}
        self.wait_for_stores_up([f"store-{index}" for index in range(store_count)])

    def close(self):
        for path in self.mount_points:
            subprocess.run(["umount", "-l", path], check=False)
        super().close()

    def get_store_directory(self, node_id):
        return self.data_directory / node_id / "data"

    def mount_disk(self, node_id, disk_bytes=DISK_BYTES):
        path = self.get_store_directory(node_id)
        path.mkdir(parents=True)
        subprocess.run(
            ["mount", "-t", "tmpfs", "-o", f"size={disk_bytes}", "none", path], check=True
        )
        self.mount_points.append(path)

    def get_free_bytes(self, node_id):
        usage = os.statvfs(self.get_store_directory(node_id))
        return usage.f_bavail * usage.f_frsize

    def get_used_bytes(self, node_id):
        usage = os.statvfs(self.get_store_directory(node_id))
        return (usage.f_blocks - usage.f_bfree) * usage.f_frsize

    def set_free_bytes(self, node_id, free_bytes):
        """Resizes the store's tmpfs, which stands in for a disk that has filled up."""
        for _ in range(20):
            options = f"remount,size={self.get_used_bytes(node_id) + free_bytes}"
            command = ["mount", "-o", options, self.get_store_directory(node_id)]
            if subprocess.run(command, stderr=subprocess.DEVNULL, check=False).returncode == 0:
                return
        raise RuntimeError(f"the disk of {node_id} could not be resized")

    def stop_node(self, node_id, signal_number=signal.SIGKILL):
        pid = self.pids_by_node.pop(node_id)
        os.kill(pid, signal_number)
        stage.wait_until(lambda: not is_running(pid), 30, f"the exit of {node_id}")

    def start_node(self, node_id, *arguments, environment=None):
        """Starts a stopped node from its node.toml. Its output is appended to its log."""
        directory = self.data_directory / node_id
        command = [self.prefix / "bin/cuckoo", node_id.split("-")[0], "--config"]
        with (directory / "log").open("ab") as log:
            process = subprocess.Popen(
                [*command, directory / "node.toml", *map(str, arguments)],
                env={**os.environ, **(environment or {})},
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                start_new_session=True,
                restore_signals=False,
            )
        self.processes.append(process)
        self.pids_by_node[node_id] = process.pid

    def add_store(self, node_id, *arguments, disk_bytes=DISK_BYTES):
        """Starts a new store with an empty disk, in a rack of its own."""
        port = self.base_port + FIRST_ADDED_STORE_PORT_OFFSET + 2 * self.added_store_count
        self.added_store_count += 1
        config = self.read_node_config("store-0") | {
            "id": node_id,
            "rack": f"rack-of-{node_id}",
            "data_dir": str(self.get_store_directory(node_id)),
            "listen": f"{stage.LOOPBACK}:{port}",
            "metrics_listen": f"{stage.LOOPBACK}:{port + 1}",
        }
        (self.data_directory / node_id).mkdir()
        (self.data_directory / node_id / "node.toml").write_text(
            "".join(f"{key} = {json.dumps(value)}\n" for key, value in config.items())
        )
        if self.uses_small_disks:
            self.mount_disk(node_id, disk_bytes)
        self.start_node(node_id, *arguments)

    def read_node_config(self, node_id):
        return tomllib.loads((self.data_directory / node_id / "node.toml").read_text())

    def read_node_log(self, node_id):
        return (self.data_directory / node_id / "log").read_text()

    def read_metrics(self, node_id):
        url = f"http://{self.read_node_config(node_id)['metrics_listen']}/metrics"
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open(url, timeout=5) as response:
            pairs = re.findall(r"^(cuckoo_\S+) (\S+)$", response.read().decode(), re.MULTILINE)
        return {name: float(value) for name, value in pairs}

    def is_node_ready(self, node_id):
        url = f"http://{self.read_node_config(node_id)['metrics_listen']}/readyz"
        try:
            urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
                url, timeout=2
            ).close()
            return True
        except OSError:
            return False

    def send_request(self, method, path, body=None, token=None, content_type=None, timeout_s=30):
        """Returns the HTTP status and the parsed JSON body."""
        headers = {"Authorization": f"Bearer {token or self.api_key}"}
        if content_type:
            headers["Content-Type"] = content_type
        elif body is not None:
            body = json.dumps(body).encode()
        connection = http.client.HTTPConnection(self.api_url.split("//")[1], timeout=timeout_s)
        with contextlib.closing(connection):
            connection.request(method, path, body, headers)
            response = connection.getresponse()
            return response.status, json.load(response)

    def call_api(self, path, body=None, token=None):
        """Like stage.Cluster.call_api for JSON, but cheaper, and repeats a request after 429."""
        for _ in range(20):
            status, result = self.send_request("GET" if body is None else "POST", path, body, token)
            if status != 429:
                break
            time.sleep(0.5)
        if status >= 300:
            raise stage.ApiError(f"{path}: status {status}: {result}")
        return result

    def get_stores(self):
        return {node["id"]: node for node in self.list_nodes() if node["role"] == "store"}

    def describe_stores(self):
        return "; ".join(
            f"{node_id} {node['state']}"
            + (
                " ({group_count} groups, {incomplete_take_count} incomplete takes)".format(**usage)
                if (usage := node.get("usage"))
                else ""
            )
            for node_id, node in self.get_stores().items()
        )

    def are_stores_up(self, node_ids):
        stores = self.get_stores()
        return all(stores.get(node_id, {}).get("state") == "up" for node_id in node_ids)

    def wait_for_stores_up(self, node_ids, timeout_s=90):
        stage.wait_until(lambda: self.are_stores_up(node_ids), timeout_s, f"{node_ids} to be up")

    def start_songs(self, room_count, duration_s=None, singer_count=1):
        """Returns rooms in which `cuckoo sing` processes have begun a take."""

        def prepare_room(_):
            room = self.create_room()
            voice = stage.make_voice(min(duration_s or 10, 10), seed=int(room.id, 16))
            voice_path = stage.write_wav(self.directory / f"{room.id}.wav", voice)
            if duration_s:
                song = {"id": "song", "frame_count": round(duration_s * stage.FRAME_RATE)}
                room.send_command("set_song", song=song)
            room.singers = [
                room.join_cli(
                    *("sing", f"singer-{room.id}-{index}", "--input", voice_path),
                    *("--spool-dir", self.directory / "spool"),
                )
                for index in range(singer_count)
            ]
            return room

        rooms = stage.map_in_parallel(prepare_room, range(room_count))
        stage.map_in_parallel(stage.Room.play_song, rooms)
        return rooms

    def record_takes(self, room_count, duration_s, singer_count=1):
        """Returns rooms that each have one finished take."""
        rooms = self.start_songs(room_count, duration_s, singer_count)
        for room in rooms:
            room.wait_for_take(duration_s + 60)
        return rooms

    def get_take_state(self, take_id):
        """Returns the take's state, or the error code of the response."""
        status, body = self.send_request("GET", f"/v1/takes/{take_id}")
        return body["state"] if status == 200 else body["error"]["code"]

    def read_frames(self, take_id, revision=None):
        """Returns every (member id, segment, frame index, payload), or the error as a string."""
        frames, query = [], f"?revision={revision}" if revision else ""
        for _ in range(1000):
            status, page = self.send_request("GET", f"/v1/takes/{take_id}/frames{query}")
            if status != 200:
                return f"{status} {page['error']['code']}: {page['error']['message']}"
            frames += [
                (
                    frame["member_id"],
                    frame["segment"],
                    frame["frame_index"],
                    base64.b64decode(frame["payload"]),
                )
                for frame in page["frames"]
            ]
            if "next_page_token" not in page:
                return frames
            query = f"?page_token={page['next_page_token']}"
        raise RuntimeError(f"take {take_id} has more than 1000 pages")

    def list_segment_files(self, node_id):
        return sorted(self.get_store_directory(node_id).glob("takes-*/segments/*"))
