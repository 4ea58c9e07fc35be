"""A cluster with virtual phones (phone.c), which records a history for check_history.py."""

import base64
import contextlib
import itertools
import json
import random
import signal
import subprocess
import threading
import time
import traceback
from pathlib import Path

from support.cluster import Cluster
from support.polling import poll_until
from support.sandbox import Sandbox

NODE_PREFIX = b"/cuckoo/v2/nodes/"
CONNECTION_REFUSED = -1


def start_thread(function, *arguments):
    def run_logged():
        try:
            function(*arguments)
        except Exception:
            traceback.print_exc()

    thread = threading.Thread(target=run_logged, daemon=True)
    thread.start()
    return thread


class Phone:
    """One run of phone.c."""

    def __init__(self, process, name, user_id, device, ticket, output_prefix):
        self.process, self.name, self.user_id = process, name, user_id
        self.device, self.ticket, self.output_prefix = device, ticket, output_prefix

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


class Testbed(Cluster):
    def __init__(self, prefix, output_directory=None):
        super().__init__(Sandbox(prefix, is_on_disk=True))
        self.output_directory = Path(output_directory or self.sandbox.directory).resolve()
        (self.output_directory / "phones").mkdir(parents=True)
        self.spool_directory = self.sandbox.directory / "spools"
        self.counter = itertools.count(1)
        self._phone_program = self.sandbox.compile_program(
            Path(__file__).with_name("phone.c"), "-O3", "-lm")
        self.sandbox.log_directory = self.output_directory
        self._history_file = open(self.output_directory / "history.jsonl", "w")
        self._history_lock = threading.Lock()

    def close(self):
        self.sandbox.close()
        with self._history_lock:
            self._history_file.flush()

    def record(self, kind, **fields):
        line = json.dumps({"k": kind, "t": time.monotonic(), **fields})
        with self._history_lock:
            self._history_file.write(line + "\n")

    def list_nodes(self, role=""):
        """Includes the nodes that are stopped."""
        return sorted(name for name in self.sandbox.firewall.ports_by_name if name.startswith(role))

    def stop_node(self, node_id, signal_number=signal.SIGKILL):
        if (exit_status := self.nodes[node_id].poll()) is not None:
            self.record("node_exit", node=node_id, code=exit_status)
        return super().stop_node(node_id, signal_number)

    def send_request(self, method, path, body=None, token=None, headers=None, coordinator=None,
                     timeout_s=8):
        """Returns (status, headers, body). The status can be NO_RESPONSE or CONNECTION_REFUSED."""
        index = random.randrange(len(self.api.urls)) if coordinator is None else coordinator
        status, content, reply_headers = self.api.send_request(
            method, path, body, token, headers, index, timeout_s=timeout_s)
        if isinstance(content, ConnectionRefusedError):
            return CONNECTION_REFUSED, {}, None
        return status, reply_headers, repr(content)[:80] if status == 0 else content

    def call_api(self, *arguments, **options):
        status, _, body = self.send_request(*arguments, **options)
        return status, body

    def start_phone(self, user_id, ticket, slot=0, device=None, skew_ppm=0, **fields):
        """device names the spool and the network identity. The ticket "-" uploads the spool."""
        device, name = device or user_id, f"{next(self.counter)}-{user_id}"
        output_prefix = self.output_directory / "phones" / name
        process = self.sandbox.start_process(
            device,
            [self._phone_program, output_prefix, slot, skew_ppm, self.spool_directory / device,
             ticket, *random.sample(self.api.urls, len(self.api.urls))],
            stdin=subprocess.PIPE, bufsize=0)
        self.record("phone", name=name, user=user_id, slot=slot, device=device,
                    is_upload=ticket == "-", **fields)
        return Phone(process, name, user_id, device, ticket, output_prefix)

    def upload_spools(self, phones):
        """Kills the phones that still run, and uploads what each device has left."""
        for phone in phones:
            self.record("phone_exit", name=phone.name, code=phone.process.poll())
            phone.process.kill()
        uploads = [
            self.start_phone(user_id, "-", device=device)
            for device, user_id in {phone.device: phone.user_id for phone in phones}.items()
            if any(path.is_file() for path in (self.spool_directory / device).rglob("*"))]
        poll_until(lambda: not any(phone.is_running() for phone in uploads), 25)

    def record_final_state(self, user_ids):
        """Records the user ids in the stores' files, and the nodes that have exited."""
        for path in self.sandbox.directory.glob("store-*/**/*"):
            with contextlib.suppress(OSError):
                content = path.read_bytes()
                found = [user_id for user_id in user_ids
                         if bytes([len(user_id)]) + user_id.encode() in content]
                self.record(
                    "disk_scan", path=str(path.relative_to(self.sandbox.directory)), users=found)
        for node_id, process in list(self.nodes.items()):
            if process.poll() is not None:
                self.record("node_exit", node=node_id, code=process.returncode)

    def list_registered_coordinators(self):
        """In order of registration: the first three index, and the last of seven relays commits."""
        prefix = NODE_PREFIX + b"coordinator"
        reply = self.call_etcd(random.choice(self.etcd_ids), "kv/range", {
            "key": base64.b64encode(prefix).decode(),
            "range_end": base64.b64encode(prefix + b"\xff").decode(),
            "sort_target": "MOD", "sort_order": "ASCEND", "keys_only": True})
        return [base64.b64decode(entry["key"]).removeprefix(NODE_PREFIX).decode()
                for entry in (reply or {}).get("kvs", [])]
