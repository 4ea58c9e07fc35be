"""A cluster whose etcd members and nodes are started one by one, as an operator starts them.

It uses only the CLI, the configuration files and the HTTP API. A Deployment takes 100 loopback
ports from its base_port, and a directory under TMPDIR, which is deleted unless KEEP_FILES is set.
"""

import contextlib
import hashlib
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import tomllib
import traceback
import urllib.error
import urllib.request
from pathlib import Path

from stage import make_voice, map_in_parallel, poll_until, wait_until, write_wav

ROLE_PORT_OFFSETS = {"etcd": 0, "coordinator": 15, "store": 30, "mixer": 60}
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def run_script(check_case, default_base_port):
    """Calls check_case(prefix, base_port), prints the Verdict that it returns, and exits."""
    if len(sys.argv) not in (2, 3):
        sys.exit(f"usage: {sys.argv[0]} INSTALL_PREFIX [BASE_PORT]")
    base_port = int(sys.argv[2]) if len(sys.argv) == 3 else default_base_port
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    sys.stdout.reconfigure(line_buffering=True)
    try:
        verdict = check_case(Path(sys.argv[1]).resolve(), base_port)
    except Exception as error:
        traceback.print_exc()
        print(f"ERROR: {error!r}")
        sys.exit(1)
    label = "PASS" if verdict.is_correct else "FAIL"
    if not verdict.is_control_correct:
        label = "CONTROL FAILED"
    print(f"{label}: {verdict.figure}")
    sys.exit(0 if label == "PASS" else 1)


def send_request(url, method="GET", body=None, headers=None, timeout_s=30):
    """Returns (status, parsed JSON or bytes). The status is 0 if the connection fails."""
    data = None if body is None else json.dumps(body).encode()
    request = urllib.request.Request(url, data, headers or {}, method=method)
    try:
        try:
            response = OPENER.open(request, timeout=timeout_s)
        except urllib.error.HTTPError as error:
            response = error
        with response:
            content = response.read()
            is_json = "json" in response.headers.get_content_type()
            return response.status, json.loads(content) if is_json and content else content
    except OSError as error:
        return 0, repr(error)


def get_old_prefix(prefix):
    """Returns the install prefix of release 0.1.0: CUCKOO_OLD_PREFIX, or else PREFIX-0.1.0."""
    return Path(os.environ.get("CUCKOO_OLD_PREFIX", f"{prefix}-0.1.0")).resolve(strict=True)


class ApiClient:
    """The API and CLI calls. Subclasses set prefix, directory, api_urls, api_key, config_path."""

    def start_process(self, name, command, environment=None):
        log_path = self.directory / f"{name}.log"
        with open(log_path, "ab") as log:
            process = subprocess.Popen(
                list(map(str, command)),
                env={
                    **os.environ,
                    "CUCKOO_CONFIG": str(self.config_path),
                    "XDG_STATE_HOME": str(self.directory / "state"),
                    **(environment or {}),
                },
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                start_new_session=True,
            )
        process.log_path = log_path
        self.all_processes.append(process)
        return process

    def start_cli(self, *arguments):
        name = f"cli-{arguments[0]}-{os.urandom(4).hex()}"
        return self.start_process(name, [self.prefix / "bin/cuckoo", *arguments])

    def run_cli(self, *arguments, timeout_s=120):
        """Returns the exit status (None after timeout_s) and the output of `cuckoo ARGUMENTS`."""
        process = self.start_cli(*arguments)
        try:
            status = process.wait(timeout_s)
        except subprocess.TimeoutExpired:
            os.killpg(process.pid, signal.SIGKILL)
            process.wait()
            status = None
        return status, process.log_path.read_text().strip()

    def try_api(self, path, body=None, method=None, token=None, index=0, headers=None):
        """Returns (status, content) from the coordinator at index."""
        headers = {"Authorization": f"Bearer {token or self.api_key}", **(headers or {})}
        method = method or ("GET" if body is None else "POST")
        return send_request(self.api_urls[index] + path, method, body, headers)

    def call_api(self, path, body=None, **options):
        status, content = self.try_api(path, body, **options)
        if not 200 <= status < 300:
            raise RuntimeError(f"{path}: status {status}: {content}")
        return content

    def get_node_states(self, index=0):
        status, content = self.try_api("/v1/status", index=index)
        return {node["id"]: node["state"] for node in content["nodes"]} if status == 200 else {}

    def create_room(self, seat_count=4):
        def try_creation():
            status, content = self.try_api("/v1/rooms", {"seat_count": seat_count})
            return 200 <= status < 300 and content["room_id"]

        return wait_until(try_creation, 40, "the admission of a room")

    def send_command(self, room_id, kind, **fields):
        return self.call_api(f"/v1/rooms/{room_id}/commands", {"kind": kind, **fields})

    def join_singers(self, room_id, user_ids, *arguments):
        """Starts `cuckoo sing` for each of user_ids, and returns once all have a seat."""
        singers = [
            self.start_cli(
                "sing", room_id, "--name", user_id, "--input", self.voice_path, *arguments
            )
            for user_id in user_ids
        ]

        def have_all_joined():
            members = self.call_api(f"/v1/rooms/{room_id}")["members"]
            return set(user_ids) <= {m["user_id"] for m in members if m.get("is_connected")}

        wait_until(have_all_joined, 40, f"{user_ids} to join")
        return singers

    def start_take(self, room_id):
        self.send_command(room_id, "play")
        return wait_until(lambda: self.call_api(f"/v1/rooms/{room_id}").get("take_id"), 10, "play")

    def wait_for_take(self, take_id, timeout_s=60):
        def get_finished_take():
            status, take = self.try_api(f"/v1/takes/{take_id}")
            return status == 200 and take["state"] == "finished" and take

        return wait_until(get_finished_take, timeout_s, f"take {take_id} to finish")

    def record_take(self, user_ids=("ann",), duration_s=2, room_id=None):
        """Returns the id of a finished take. Without room_id, it opens and closes its own room."""
        own_room_id = room_id or self.create_room()
        singers = self.join_singers(own_room_id, user_ids)
        time.sleep(1)  # The singers' clock estimates settle.
        take_id = self.start_take(own_room_id)
        time.sleep(duration_s)
        self.send_command(own_room_id, "stop")
        self.wait_for_take(take_id)
        for singer in singers:
            singer.wait(60)
        if not room_id:
            self.send_command(own_room_id, "close")
        return take_id

    def record_takes(self, take_count, duration_s=2):
        """Returns {take id: hash of its frames} for take_count takes in different rooms."""
        take_ids = map_in_parallel(
            lambda index: self.record_take([f"user-{index}"], duration_s), range(take_count)
        )
        hashes = {take_id: self.hash_take(take_id) for take_id in take_ids}
        if not all(isinstance(value, str) for value in hashes.values()):
            raise RuntimeError(f"a new take is unreadable: {hashes}")
        return hashes

    def hash_take(self, take_id, index=0):
        """Returns "FRAME_COUNT:SHA256" of the take's stored frames, or the failed HTTP status."""
        frames, query = [], ""
        while True:
            path = f"/v1/takes/{take_id}/frames{query}"
            status, page = self.try_api(path, index=index)
            if status != 200:
                return status
            frames += page["frames"]
            if not page.get("next_page_token"):
                text = json.dumps(frames, sort_keys=True).encode()
                return f"{len(frames)}:{hashlib.sha256(text).hexdigest()[:16]}"
            query = f"?page_token={page['next_page_token']}"

    def create_directory(self):
        self.directory = Path(tempfile.mkdtemp(prefix="cuckoo-repro-"))
        self.all_processes = []
        self.voice_path = write_wav(self.directory / "voice.wav", make_voice(30))

    def close(self):
        for process in self.all_processes:
            if process.poll() is None:
                with contextlib.suppress(ProcessLookupError):
                    os.killpg(process.pid, signal.SIGKILL)
                process.wait()
        if os.environ.get("KEEP_FILES"):
            print(f"files are kept in {self.directory}")
        else:
            shutil.rmtree(self.directory, ignore_errors=True)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.close()


class Deployment(ApiClient):
    """Nodes are named ROLE-INDEX. settings and environments are keyed by role or by node id."""

    def __init__(self, prefix, base_port, etcd_count=1, settings=None, environments=None):
        self.prefix, self.base_port, self.etcd_count = Path(prefix), base_port, etcd_count
        self.settings, self.environments = settings or {}, environments or {}
        self.create_directory()
        self.config_path = self.directory / "client.toml"
        self.processes = {}
        self.secrets_directory = self.directory / "secrets"
        status, output = self.run_cli("secrets", "generate", "--output-dir", self.secrets_directory)
        if status != 0:
            raise RuntimeError(output)
        self.api_key = (self.secrets_directory / "api-key").read_text().strip()
        self.etcd_urls = [f"http://{self.get_address(f'etcd-{i}', 0)}" for i in range(etcd_count)]

    def get_address(self, node_id, port_index):
        role, index = node_id.split("-")
        return f"127.0.0.1:{self.base_port + ROLE_PORT_OFFSETS[role] + 3 * int(index) + port_index}"

    def get_data_directory(self, node_id):
        return self.directory / node_id

    def get_etcd_listen_flags(self, node_id):
        return [
            f"--listen-client-urls=http://{self.get_address(node_id, 0)}",
            f"--advertise-client-urls=http://{self.get_address(node_id, 0)}",
            f"--listen-peer-urls=http://{self.get_address(node_id, 1)}",
            *("--pre-vote", "--auto-compaction-retention=1m", "--snapshot-count=2000"),
            *("--backend-batch-limit=1000", "--backend-batch-interval=1s"),
            *("--logger=zap", "--log-level=warn"),
        ]

    def get_rejoin_arguments(self, node_id):
        return [
            *("etcd", "rejoin", "--name", node_id),
            *("--peer-url", f"http://{self.get_address(node_id, 1)}"),
            *("--etcd-endpoints", ",".join(self.etcd_urls)),
            *("--data-dir", self.get_data_directory(node_id)),
            *("--", "etcd", *self.get_etcd_listen_flags(node_id)),
        ]

    def run_etcdctl(self, *arguments):
        command = ["etcdctl", f"--endpoints={','.join(self.etcd_urls)}", *arguments]
        environment = {"PATH": os.environ["PATH"], "ETCDCTL_API": "3"}
        return subprocess.run(command, env=environment, capture_output=True, timeout=60)

    def start_node(self, node_id):
        role, index = node_id.split("-")
        if role == "etcd":
            members = [f"etcd-{i}" for i in range(self.etcd_count)]
            peers = ",".join(f"{name}=http://{self.get_address(name, 1)}" for name in members)
            command = [
                *("etcd", f"--name={node_id}", f"--data-dir={self.get_data_directory(node_id)}"),
                f"--initial-advertise-peer-urls=http://{self.get_address(node_id, 1)}",
                f"--initial-cluster={peers}",
                *self.get_etcd_listen_flags(node_id),
                *[f"--{key}={value}" for key, value in self.settings.get("etcd", {}).items()],
            ]
        else:
            settings = {
                "id": node_id,
                "rack": f"rack-{index}",
                "listen": self.get_address(node_id, 0),
                "metrics_listen": self.get_address(node_id, 1),
                "cluster_secret_file": "secrets/cluster-secret",
                "etcd_endpoints": self.etcd_urls,
            }
            if role == "store":
                settings["data_dir"] = node_id
            elif role == "mixer":
                settings.update(media_listen=[self.get_address(node_id, 2)], threads=1)
                settings["thread_seat_limit"] = 400
            else:
                settings.update(api_listen=self.get_address(node_id, 2))
                settings["api_key_file"] = "secrets/api-key"
            settings.update({**self.settings.get(role, {}), **self.settings.get(node_id, {})})
            path = self.directory / f"{node_id}.toml"
            path.write_text("".join(f"{k} = {json.dumps(v)}\n" for k, v in settings.items()))
            command = [self.prefix / "bin/cuckoo", role, "--config", path]
        environment = {**self.environments.get(role, {}), **self.environments.get(node_id, {})}
        self.processes[node_id] = self.start_process(node_id, command, environment)

    def stop_node(self, node_id, signal_number=signal.SIGTERM):
        process = self.processes.pop(node_id)
        process.send_signal(signal_number)
        return process.wait(90)

    def list_node_ids(self, role):
        return sorted(node_id for node_id in self.processes if node_id.startswith(role))

    def is_ready(self, node_id):
        return send_request(f"http://{self.get_address(node_id, 1)}/readyz")[0] == 200

    def get_metrics(self, node_id):
        status, content = send_request(f"http://{self.get_address(node_id, 1)}/metrics")
        lines = content.decode().splitlines() if status == 200 else []
        samples = [line.rsplit(" ", 1) for line in lines if not line.startswith("#")]
        return {name: float(value) for name, value in samples}

    def wait_for_nodes(self, timeout_s=90):
        """Waits until every running node is ready and listed as up."""
        node_ids = [node_id for node_id in self.processes if not node_id.startswith("etcd")]

        def are_all_up():
            states = self.get_node_states()
            return all(
                states.get(node_id) == "up" and self.is_ready(node_id) for node_id in node_ids
            )

        if not poll_until(are_all_up, timeout_s, 0.2):
            raise TimeoutError(f"nodes are not up after {timeout_s} s: {self.get_node_states()}")

    def start_cluster(self, store_count=3, mixer_count=3, coordinator_count=1):
        self.api_urls = [
            f"http://{self.get_address(f'coordinator-{i}', 2)}" for i in range(coordinator_count)
        ]
        self.config_path.touch(0o600)
        self.config_path.write_text(
            f'coordinators = {json.dumps(self.api_urls)}\napi_key = "{self.api_key}"\n'
        )
        counts = {"etcd": self.etcd_count, "store": store_count, "mixer": mixer_count}
        for role, count in {**counts, "coordinator": coordinator_count}.items():
            for index in range(count):
                self.start_node(f"{role}-{index}")
        self.wait_for_nodes()
        return self

    def restart_all_nodes(self, prefix):
        """Step 5 of the upgrade: stops every node, then starts them from prefix. etcd runs on."""
        node_ids = {role: self.list_node_ids(role) for role in ("store", "mixer", "coordinator")}
        for role in ("mixer", "coordinator", "store"):
            map_in_parallel(lambda node_id: self.stop_node(node_id, signal.SIGINT), node_ids[role])
        self.prefix = prefix
        for node_id in sum(node_ids.values(), []):
            self.start_node(node_id)
        self.wait_for_nodes()

    def replace_etcd_cluster(self):
        """Follows docs/runbooks/etcd-lost.md: a new, empty etcd at the same addresses."""
        members = self.list_node_ids("etcd")
        for node_id in members:
            self.stop_node(node_id, signal.SIGKILL)
        for node_id in members:
            shutil.rmtree(self.get_data_directory(node_id) / "member")
            self.start_node(node_id)


class LocalCluster(ApiClient):
    """A directory on which `cuckoo up` is started and stopped."""

    def __init__(self, prefix, base_port):
        self.prefix, self.base_port = Path(prefix), base_port
        self.create_directory()
        self.data_directory = self.directory / "cluster"
        self.config_path = self.data_directory / "client.toml"

    def start_up(self, *flags, timeout_s=150):
        """Returns whether `cuckoo up` wrote client.toml within timeout_s."""
        self.up = self.start_cli(
            *("up", "--data-dir", self.data_directory, "--base-port", self.base_port),
            *("--thread-seat-limit", 400, *flags),
        )
        poll_until(lambda: self.config_path.exists() or self.up.poll() is not None, timeout_s)
        if not self.config_path.exists():
            return False
        config = tomllib.loads(self.config_path.read_text())
        self.api_key, self.api_urls = config["api_key"], config["coordinators"]
        return True

    def stop_up(self):
        self.up.send_signal(signal.SIGINT)
        return self.up.wait(30)

    def close(self):
        with contextlib.suppress(AttributeError, subprocess.TimeoutExpired):
            self.stop_up()
        super().close()
