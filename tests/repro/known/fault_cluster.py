"""A deployment.Deployment that stage.Room, stage.Phone and wire_client can use, and an etcd
proxy."""

import base64
import contextlib
import os
import signal
import socket
import subprocess
import sys
import threading
import time

import deployment
import stage
import wire_client


def run_control_and_case(run_scenario, default_base_port):
    """Calls run_scenario(cluster, has_trigger), which returns (is_correct, figure), twice at once.

    Each call gets its own FaultCluster, which is not started. Together they use 200 ports.
    """

    def check_case(prefix, base_port):
        def run_on_own_cluster(has_trigger):
            with FaultCluster(prefix, base_port + 100 * has_trigger) as cluster:
                return run_scenario(cluster, has_trigger)

        return make_verdict(*stage.map_in_parallel(run_on_own_cluster, [False, True]))

    deployment.run_script(check_case, default_base_port)


def make_verdict(control, *cases):
    """Each argument is (is_correct, figure)."""
    print(f"control: {control[1]}")
    figure = "; ".join(figure for _, figure in cases)
    return stage.Verdict(all(is_correct for is_correct, _ in cases), figure, control[0])


def enter_network_namespace():
    """Executes the script again in a network namespace of its own. Requires root."""
    namespace = os.readlink("/proc/self/ns/net")
    if os.environ.setdefault("CUCKOO_OUTER_NETWORK_NAMESPACE", namespace) == namespace:
        os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv])
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


class TcpProxy:
    """Forwards a loopback port. on_request(data) is called before a client's bytes are
    forwarded."""

    def __init__(self, listen_port, target_port):
        self.url = f"http://{stage.LOOPBACK}:{listen_port}"
        self.target_port = target_port
        self.is_cut = False
        self.on_request = lambda data: None
        self.forwards_responses = threading.Event()
        self.forwards_responses.set()
        self.listener = socket.create_server((stage.LOOPBACK, listen_port))
        threading.Thread(target=self._accept_connections, daemon=True).start()

    def _accept_connections(self):
        while True:
            client, _ = self.listener.accept()
            try:
                server = socket.create_connection((stage.LOOPBACK, self.target_port))
            except OSError:
                client.close()
                continue
            for arguments in ((client, server, True), (server, client, False)):
                arguments[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self._copy_stream, args=arguments, daemon=True).start()

    def _copy_stream(self, source, destination, is_request):
        with contextlib.suppress(OSError):
            while (data := source.recv(65536)) and not self.is_cut:
                self.on_request(data) if is_request else self.forwards_responses.wait(30)
                destination.sendall(data)
        for connection in (source, destination):
            with contextlib.suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)


class FaultCluster(deployment.Deployment):
    def __init__(self, prefix, base_port):
        super().__init__(prefix, base_port)
        self.phones = []
        self.next_proxy_port = base_port + 90

    @property
    def client_urls(self):
        return self.api_urls

    def close(self):
        for phone in self.phones:
            phone.process.kill()
        super().close()

    def call_api(self, path, body=None, token=None, **options):
        status, content = self.try_api(path, body, token=token, **options)
        if not 200 <= status < 300:
            raise stage.ApiError(f"{path}: status {status}: {content}")
        return content

    def open_room(self, **settings):
        def try_creation():
            status, content = self.try_api("/v1/rooms", {"seat_count": 4, **settings})
            return 200 <= status < 300 and content["room_id"]

        return stage.Room(self, stage.wait_until(try_creation, 40, "the admission of a room"))

    def insert_etcd_proxy(self, node_id_or_role):
        """Call before start_cluster. Returns the TcpProxy through which those nodes reach etcd."""
        proxy = TcpProxy(self.next_proxy_port, self.base_port)
        self.next_proxy_port += 1
        self.settings.setdefault(node_id_or_role, {})["etcd_endpoints"] = [proxy.url]
        return proxy

    def kill_nodes(self, *node_ids):
        processes = [self.processes.pop(node_id) for node_id in node_ids]
        for process in processes:
            process.send_signal(signal.SIGKILL)
        for process in processes:
            process.wait(60)

    def read_etcd_range(self, prefix):
        """Returns (key, value, mod_revision) for each etcd key that starts with prefix."""
        bounds = {"key": prefix.encode(), "range_end": prefix.encode() + b"\xff"}
        body = {name: base64.b64encode(key).decode() for name, key in bounds.items()}
        status, content = deployment.send_request(self.etcd_urls[0] + "/v3/kv/range", "POST", body)
        if status != 200:
            raise RuntimeError(f"etcd answered a range request with {status}: {content}")
        return [
            (
                base64.b64decode(entry["key"]),
                base64.b64decode(entry.get("value", "")),
                entry["mod_revision"],
            )
            for entry in content.get("kvs", [])
        ]

    def find_finished_take(self, take_id):
        status, take = self.try_api(f"/v1/takes/{take_id}")
        return take if status == 200 and take["state"] == "finished" else None


def send_command(room, kind, **fields):
    """Like stage.Room.send_command, but repeats the command while it is rate-limited."""
    for _ in range(100):
        try:
            return room.send_command(kind, **fields)
        except stage.ApiError as error:
            if "status 429" not in str(error):
                raise
            time.sleep(0.2)
    raise TimeoutError(f"the command {kind} was rate-limited 100 times")


def begin_take(room):
    """Sends play, sets room.take_id, and returns the take number."""
    take_number = send_command(room, "play")["sequence"]
    room.take_id = f"{room.id}-{take_number}"
    return take_number


def upload_frames(member, take_number, first_frame_index, frame_count):
    """Uploads random packets to the take's first segment. Raises unless all are acknowledged."""
    payloads = [b"\xf8" + os.urandom(159) for _ in range(frame_count)]
    body = wire_client.encode_upload(take_number, [(take_number, first_frame_index, payloads)])
    response = member.send_upload(body)
    if response.status != 200 or response.body["refused_ranges"]:
        raise stage.ApiError(f"upload to take {take_number}: {response}")
    return payloads


def retry_call(function, timeout_s, description):
    """Returns the first result of function() that is true and no stage.ApiError."""

    def try_call():
        with contextlib.suppress(stage.ApiError):
            return function()

    return stage.wait_until(try_call, timeout_s, description)


def end_take(member):
    """The member leaves with all frames saved, and the song stops."""
    send_command(member.room, "leave", user_id=member.user_id, flag=True)
    send_command(member.room, "stop")


def count_stem_frames(take):
    return sum(stem["frame_count"] for stem in take["stems"])
