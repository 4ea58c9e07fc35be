"""A cluster in a private network namespace, with process and network faults, and virtual phones.

Each process has its own group id, by which nftables rules in that namespace identify its packets.
Needs root (for the namespace and the group ids), nft, ip, cc and etcd.
"""

import contextlib
import http.client
import itertools
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import tomllib
import traceback
from pathlib import Path

import psutil

NODE_GROUP_BASE = 50000
PHONE_GROUP_BASE = 51000


def enter_network_namespace():
    """Executes the script again in a new network namespace that has only loopback."""
    if not os.environ.get("TESTBED_NAMESPACE"):
        os.environ["TESTBED_NAMESPACE"] = os.readlink("/proc/self/ns/net")
        os.execvp("unshare", ["unshare", "-n", sys.executable, *sys.argv])
    if os.environ["TESTBED_NAMESPACE"] == os.readlink("/proc/self/ns/net"):
        sys.exit("ERROR: the script is not in its own network namespace")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def poll_until(condition, timeout_s, interval_s=0.1):
    deadline = time.monotonic() + timeout_s
    while not (result := condition()) and time.monotonic() < deadline:
        time.sleep(interval_s)
    return result


def wait_until(condition, timeout_s, description):
    if result := poll_until(condition, timeout_s):
        return result
    raise TimeoutError(f"timeout of {timeout_s} s expired while waiting for {description}")


def get_port(address):
    return int(address.rsplit(":", 1)[1])


class Phone:
    """One run of phone.c."""

    def __init__(self, process, output_prefix, user_id):
        self.process, self.output_prefix, self.user_id = process, output_prefix, user_id

    def send_line(self, kind, argument=0, user_id="-"):
        with contextlib.suppress(OSError, ValueError):
            self.process.stdin.write(f"{kind} {int(argument)} {user_id}\n".encode())

    def is_running(self):
        return self.process.poll() is None

    def list_records(self, kind):
        path = Path(f"{self.output_prefix}.jsonl")
        lines = path.read_text().split("\n")[:-1] if path.exists() else []
        return [record for record in map(json.loads, lines) if record["k"] == kind]

    def get_status(self):
        return (self.list_records("status") or [{}])[-1]

    def get_end_event(self):
        return next((event for event in self.list_records("event") if event["type"] == 2), None)


class Testbed:
    def __init__(self, prefix, base_port, output_directory=None):
        self.prefix, self.base_port = Path(prefix).resolve(), base_port
        self.directory = Path(tempfile.mkdtemp(prefix="cuckoo-testbed-"))
        self.output_directory = Path(output_directory or self.directory / "record")
        (self.output_directory / "phones").mkdir(parents=True)
        self.history_file = open(self.output_directory / "history.jsonl", "w")
        self.lock, self.rule_lock = threading.Lock(), threading.Lock()
        self.commands, self.ports, self.groups, self.nodes, self.cuts = {}, {}, {}, {}, {}
        self.processes, self.api_ports, self.metrics_ports = [], [], {}
        self.counter = itertools.count(1)

    def record(self, kind, **fields):
        line = json.dumps({"k": kind, "t": time.monotonic(), **fields})
        with self.lock:
            self.history_file.write(line + "\n")

    def start_cluster(self, mixers=3, stores=3, coordinators=3, up_arguments=()):
        """Lets `cuckoo up` create the cluster, stops it, and starts each node as a child
        process."""
        library_directory = min(self.prefix.glob("lib*/**/libcuckoo.so")).parent
        subprocess.run(
            [
                "cc",
                "-O3",
                "-o",
                self.directory / "phone",
                Path(__file__).with_name("phone.c"),
                f"-I{self.prefix}/include",
                f"-L{library_directory}",
                f"-Wl,-rpath,{library_directory}",
                "-lcuckoo",
                "-lm",
                "-lpthread",
            ],
            check=True,
        )
        data_directory = self.data_directory = self.directory / "cluster"
        cuckoo = str(self.prefix / "bin/cuckoo")
        up = subprocess.Popen(
            [
                cuckoo,
                "up",
                f"--data-dir={data_directory}",
                f"--base-port={self.base_port}",
                f"--mixers={mixers}",
                f"--stores={stores}",
                f"--coordinators={coordinators}",
                *up_arguments,
            ],
            stderr=open(self.output_directory / "up.log", "w"),
        )
        try:
            wait_until((data_directory / "client.toml").exists, 60, "client.toml")
            config = tomllib.loads((data_directory / "client.toml").read_text())
            for child in psutil.Process(up.pid).children():
                command = child.cmdline()
                if command[0].endswith("etcd"):
                    flags = dict(flag.split("=", 1) for flag in command if "=" in flag)
                    self.commands[flags["--name"]] = command
                    self.ports[flags["--name"]] = [
                        get_port(flags[f"--listen-{kind}-urls"]) for kind in ("client", "peer")
                    ]
        finally:
            up.send_signal(signal.SIGINT)
            up.wait(60)
        self.api_key, self.urls = config["api_key"], config["coordinators"]
        self.api_ports = [get_port(url) for url in self.urls]
        for path in sorted(data_directory.glob("*/node.toml")):
            node = tomllib.loads(path.read_text())
            self.commands[node["id"]] = [cuckoo, node["id"].split("-")[0], "--config", str(path)]
            addresses = [node["listen"], node.get("api_listen"), *node.get("media_listen", [])]
            self.ports[node["id"]] = [get_port(address) for address in addresses if address]
            self.metrics_ports[node["id"]] = get_port(node["metrics_listen"])
        self.groups = {name: NODE_GROUP_BASE + index for index, name in enumerate(self.commands)}
        if os.environ.get("TESTBED_NAMESPACE"):
            self.apply_rules()
        for name in self.commands:
            self.start_node(name)
        wait_until(self.is_healthy, 90, "every node to be up")

    def is_healthy(self):
        status, body = self.call_api("GET", "/v1/status")
        pids = {process.pid for process in self.nodes.values()}
        return (
            status == 200
            and not body.get("refusal_reason")
            and all(node["state"] == "up" and node["pid"] in pids for node in body["nodes"])
        )

    def list_nodes(self, role=""):
        return sorted(name for name in self.commands if name.startswith(role))

    def start_node(self, name):
        with open(self.output_directory / f"{name}.log", "a") as log:
            self.nodes[name] = subprocess.Popen(
                self.commands[name],
                stdout=log,
                stderr=log,
                stdin=subprocess.DEVNULL,
                group=self.get_group(name),
            )
        self.processes.append(self.nodes[name])

    def stop_node(self, name, signal_number=signal.SIGKILL):
        self.nodes[name].is_stopped_by_test = True
        self.nodes[name].send_signal(signal_number)
        return self.nodes[name].wait(90)

    def get_group(self, name):
        if os.environ.get("TESTBED_NAMESPACE"):
            with self.lock:
                return self.groups.setdefault(name, PHONE_GROUP_BASE + len(self.groups))

    def apply_rules(self):
        if os.environ["TESTBED_NAMESPACE"] == os.readlink("/proc/self/ns/net"):
            raise RuntimeError("firewall rules need a private network namespace")
        with self.rule_lock:
            rules = []
            for first, second in list(self.cuts.values()):
                for sources, targets in ((first, second), (second, first)):
                    marks = ",".join(str(self.get_group(name)) for name in sources)
                    ports = ",".join(
                        str(port) for name in targets for port in self.ports.get(name, [])
                    )
                    if marks and ports:
                        rules += [
                            f"ct mark {{{marks}}} meta l4proto {protocol} ct original proto-dst "
                            f"{{{ports}}} drop"
                            for protocol in ("tcp", "udp")
                        ]
                        # conntrack takes a mixer for the origin of a UDP flow whose entry has
                        # expired.
                        rules.append(f"meta mark {{{marks}}} udp dport {{{ports}}} drop")
            script = [
                "flush chain inet faults input",
                *(f"add rule inet faults input {rule}" for rule in rules),
            ]
            if not self.processes:
                marks = ",".join(
                    f"{group}:{group}" for group in range(NODE_GROUP_BASE, PHONE_GROUP_BASE + 2000)
                ).replace(":", " : ")
                script[:0] = [
                    "add table inet faults",
                    "add chain inet faults output { type filter hook output priority 0; }",
                    "add chain inet faults input { type filter hook input priority 0; }",
                    f"add rule inet faults output meta mark set meta skgid map {{{marks}}}",
                    "add rule inet faults output ct mark 0 ct direction original ct mark set meta "
                    "mark",
                ]
            subprocess.run(["nft", "-f", "-"], input="\n".join(script + [""]).encode(), check=True)

    def cut_links(self, first, second):
        """Drops all packets between two lists of node ids or device names. Returns the id for
        restore_links."""
        cut_id = next(self.counter)
        self.cuts[cut_id] = (list(first), [name for name in second if name not in first])
        self.apply_rules()
        return cut_id

    def restore_links(self, cut_id):
        self.cuts.pop(cut_id, None)
        self.apply_rules()

    def send_request(
        self, method, path, body=None, token=None, headers=None, coordinator=None, timeout_s=8
    ):
        """Returns (status, headers, parsed JSON or bytes). Status 0 is no response, and -1 no
        connection."""
        port = random.choice(self.api_ports) if coordinator is None else self.api_ports[coordinator]
        connection = http.client.HTTPConnection("127.0.0.1", port, timeout=timeout_s)
        try:
            connection.request(
                method,
                path,
                body if body is None or isinstance(body, bytes) else json.dumps(body),
                {
                    **({} if token == "" else {"Authorization": f"Bearer {token or self.api_key}"}),
                    **(headers or {}),
                },
            )
            response = connection.getresponse()
            content = response.read()
            response_headers = {name.lower(): value for name, value in response.getheaders()}
            is_json = "json" in response_headers.get("content-type", "") and content
            return response.status, response_headers, json.loads(content) if is_json else content
        except ConnectionRefusedError:
            return -1, {}, None
        except (OSError, http.client.HTTPException) as error:
            return 0, {}, repr(error)[:80]
        finally:
            connection.close()

    def call_api(self, *arguments, **options):
        status, _, body = self.send_request(*arguments, **options)
        return status, body

    def require_api(self, *arguments, **options):
        status, body = self.call_api(*arguments, **options)
        if not 200 <= status < 300:
            raise RuntimeError(f"{arguments[:3]}: status {status}: {body}")
        return body

    def start_phone(self, user_id, ticket, slot=0, device=None, skew_ppm=0, **fields):
        """device names the spool directory and the network identity. ticket "-" uploads the
        spool."""
        device = device or user_id
        name = f"{next(self.counter)}-{user_id}"
        output_prefix = self.output_directory / "phones" / name
        process = subprocess.Popen(
            [
                self.directory / "phone",
                output_prefix,
                str(slot),
                str(skew_ppm),
                self.directory / "spools" / device,
                ticket,
                *random.sample(self.urls, len(self.urls)),
            ],
            stdin=subprocess.PIPE,
            bufsize=0,
            group=self.get_group(device),
        )
        self.processes.append(process)
        self.record(
            "phone",
            name=name,
            user=user_id,
            slot=slot,
            device=device,
            is_upload=ticket == "-",
            **fields,
        )
        phone = Phone(process, output_prefix, user_id)
        phone.name, phone.device, phone.ticket = name, device, ticket
        return phone

    def create_room(self, **settings):
        def try_creation():
            status, body = self.call_api("POST", "/v1/rooms", {"seat_count": 4, **settings})
            return status == 201 and body["room_id"]

        return wait_until(try_creation, 30, "the admission of a room")

    def create_ticket(self, room_id, user_id, role="singer", **fields):
        return self.require_api(
            "POST", f"/v1/rooms/{room_id}/tickets", {"user_id": user_id, "role": role, **fields}
        )["ticket"]

    def send_command(self, room_id, kind, **fields):
        return self.require_api("POST", f"/v1/rooms/{room_id}/commands", {"kind": kind, **fields})

    def join_phone(self, room_id, user_id, role="singer", **options):
        phone = self.start_phone(user_id, self.create_ticket(room_id, user_id, role), **options)
        wait_until(lambda: phone.get_status().get("connected"), 20, f"{user_id} to connect")
        return phone

    def wait_for_take(self, take_id, timeout_s=60):
        def get_finished_take():
            status, take = self.call_api("GET", f"/v1/takes/{take_id}")
            return status == 200 and take["state"] == "finished" and take

        return poll_until(get_finished_take, timeout_s, 0.25)

    def close(self):
        for process in self.processes:
            process.kill()
        for process in self.processes:
            process.wait()
        with self.lock:
            self.history_file.flush()
        if os.environ.get("KEEP_FILES"):
            print(f"files are kept in {self.directory}")
        else:
            shutil.rmtree(self.directory, ignore_errors=True)


def run_case(check_case, default_base_port, uses_namespace=True, **cluster_options):
    """check_case(testbed) returns (is_correct, figure, is_control_correct)."""
    if len(sys.argv) not in (2, 3):
        sys.exit(f"usage: {sys.argv[0]} INSTALL_PREFIX [BASE_PORT]")
    if uses_namespace:
        enter_network_namespace()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    sys.stdout.reconfigure(line_buffering=True)
    try:
        with contextlib.closing(
            Testbed(sys.argv[1], int((sys.argv[2:] or [default_base_port])[0]))
        ) as testbed:
            testbed.start_cluster(**cluster_options)
            is_correct, figure, is_control_correct = check_case(testbed)
    except Exception as error:
        traceback.print_exc()
        print(f"ERROR: {error!r}")
        sys.exit(1)
    label = "CONTROL FAILED" if not is_control_correct else "PASS" if is_correct else "FAIL"
    print(f"{label}: {figure}")
    sys.exit(label != "PASS")
