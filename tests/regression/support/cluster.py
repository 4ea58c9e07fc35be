"""A cluster whose etcd members and nodes are started one by one, as an operator starts them."""

import collections
import json
import signal

from .api import ApiClient, Room, send_request
from .polling import DEFAULT_TIMEOUT_S, wait_until

# A node has three consecutive ports: for other nodes, for metrics, and for clients.
FIRST_PORTS = {"etcd": 27000, "store": 27100, "mixer": 27400, "coordinator": 27700}
NODE_PORT, METRICS_PORT, CLIENT_PORT = range(3)
UNUSED_PORT = 27099


def get_port(node_id, port_index):
    role, index = node_id.split("-")
    return FIRST_PORTS[role] + 3 * int(index) + port_index


def get_address(node_id, port_index):
    return f"127.0.0.1:{get_port(node_id, port_index)}"


def get_url(node_id, port_index):
    return f"http://{get_address(node_id, port_index)}"


class Cluster:
    """Nodes are named ROLE-INDEX.

    settings holds configuration keys (for etcd, flags) by role or by node id, and wrappers a
    command prefix by node id. Both apply at a node's next start.
    """

    def __init__(self, sandbox):
        self.sandbox = sandbox
        self.settings = collections.defaultdict(dict)
        self.wrappers = {}
        self.nodes = {}
        self.config_path = sandbox.directory / "client.toml"
        sandbox.environment["CUCKOO_CONFIG"] = str(self.config_path)
        sandbox.check_command("cuckoo", "secrets", "generate", "--output-dir", "secrets")
        self.api = ApiClient([], (sandbox.directory / "secrets/api-key").read_text().strip())

    def start(self, etcd_count=1, store_count=3, mixer_count=3, coordinator_count=1):
        self.start_etcd(etcd_count)
        self.sandbox.check_command(
            "cuckoo", "cluster", "init", "--etcd-endpoints", ",".join(self.get_etcd_urls()))
        self.api.urls = [
            get_url(f"coordinator-{index}", CLIENT_PORT) for index in range(coordinator_count)]
        self.write_client_config(self.api.urls)
        counts = {"store": store_count, "mixer": mixer_count, "coordinator": coordinator_count}
        for role, count in counts.items():
            for index in range(count):
                self.start_node(f"{role}-{index}")
        self.wait_for_nodes()
        return self

    def start_etcd(self, member_count):
        self.etcd_ids = [f"etcd-{index}" for index in range(member_count)]
        for node_id in self.etcd_ids:
            self.start_node(node_id)

    def write_client_config(self, urls):
        self.config_path.touch(0o600)
        self.config_path.write_text(
            format_toml({"coordinators": urls, "api_key": self.api.api_key}))

    def get_data_directory(self, node_id):
        data_directory = self._get_settings(node_id).get("data_dir", node_id)
        return self.sandbox.directory / data_directory

    def get_config_path(self, node_id):
        return self.sandbox.directory / f"{node_id}.toml"

    def get_etcd_urls(self):
        return [get_url(node_id, CLIENT_PORT) for node_id in self.etcd_ids]

    def list_nodes(self, role=""):
        return [node_id for node_id in self.nodes if node_id.startswith(role)]

    def _get_settings(self, node_id):
        return self.settings[node_id.split("-")[0]] | self.settings[node_id]

    def get_etcd_listen_flags(self, node_id):
        return [
            f"--listen-client-urls={get_url(node_id, CLIENT_PORT)}",
            f"--advertise-client-urls={get_url(node_id, CLIENT_PORT)}",
            f"--listen-peer-urls={get_url(node_id, NODE_PORT)}",
            "--pre-vote", "--snapshot-count=2000", "--backend-batch-limit=1000",
            "--backend-batch-interval=1s", "--logger=zap", "--log-level=warn",
        ]

    def _make_etcd_command(self, node_id):
        members = ",".join(f"{name}={get_url(name, NODE_PORT)}" for name in self.etcd_ids)
        return [
            "etcd", f"--name={node_id}", f"--data-dir={self.get_data_directory(node_id)}",
            f"--initial-advertise-peer-urls={get_url(node_id, NODE_PORT)}",
            f"--initial-cluster={members}", *self.get_etcd_listen_flags(node_id),
            *(f"--{key}={value}" for key, value in self._get_settings(node_id).items()),
        ]

    def _write_node_config(self, node_id):
        role, index = node_id.split("-")
        client_address = get_address(node_id, CLIENT_PORT)
        role_settings = {
            "store": {"data_dir": node_id},
            "mixer": {"media_listen": [client_address], "threads": 1, "thread_seat_limit": 120},
            "coordinator": {"api_listen": client_address, "api_key_file": "secrets/api-key",
                            "objects_dir": "objects"},
        }
        self.get_config_path(node_id).write_text(format_toml({
            "id": node_id,
            "rack": f"rack-{index}",
            "listen": get_address(node_id, NODE_PORT),
            "metrics_listen": get_address(node_id, METRICS_PORT),
            "cluster_secret_file": "secrets/cluster-secret",
            "etcd_endpoints": self.get_etcd_urls(),
            "log_format": "text",
            **role_settings[role],
            **self._get_settings(node_id),
        }))

    def start_node(self, node_id):
        role = node_id.split("-")[0]
        if role == "etcd":
            command = self._make_etcd_command(node_id)
        else:
            self._write_node_config(node_id)
            command = ["cuckoo", role, "--config", self.get_config_path(node_id)]
        self.sandbox.firewall.ports_by_name[node_id] = [
            get_port(node_id, NODE_PORT), get_port(node_id, CLIENT_PORT)]
        self.nodes[node_id] = self.sandbox.start_process(
            node_id, [*self.wrappers.get(node_id, []), *command], {"GOMAXPROCS": "2"})

    def stop_node(self, node_id, signal_number=signal.SIGKILL):
        """Returns the exit status."""
        process = self.nodes.pop(node_id)
        process.send_signal(signal_number)
        return process.wait(DEFAULT_TIMEOUT_S)

    def restart_node(self, node_id, signal_number=signal.SIGINT):
        self.stop_node(node_id, signal_number)
        self.start_node(node_id)

    def accept_loss(self, node_id):
        """Follows docs/runbooks/store-down.md, and returns True, if the store has a loss id."""
        data_directory = self.get_data_directory(node_id)
        try:
            (data_directory / "loss-id").rename(data_directory / "accept-data-loss")
        except FileNotFoundError:
            return False
        self.restart_node(node_id)
        return True

    def accept_losses(self, node_ids):
        """Waits until each of the stores has a loss id, and accepts that loss."""
        for node_id in node_ids:
            wait_until(lambda: self.accept_loss(node_id), f"the loss id of {node_id}")

    def pause_node(self, node_id):
        self.nodes[node_id].send_signal(signal.SIGSTOP)

    def resume_node(self, node_id):
        self.nodes[node_id].send_signal(signal.SIGCONT)

    def get_readiness_status(self, node_id):
        return send_request(f"{get_url(node_id, METRICS_PORT)}/readyz").status

    def read_metric(self, node_id, name):
        """Returns 0 if the node does not answer."""
        status, body, _ = send_request(f"{get_url(node_id, METRICS_PORT)}/metrics")
        return float(body.decode().split(f"\n{name} ")[1].split()[0]) if status == 200 else 0

    def get_node_states(self):
        status, body, _ = self.api.send_request("GET", "/v1/status")
        return {node["id"]: node["state"] for node in body["nodes"]} if status == 200 else {}

    def wait_for_nodes(self):
        """Waits until every running node is ready and listed as up."""
        node_ids = [node_id for node_id in self.nodes if not node_id.startswith("etcd")]

        def are_all_up():
            for node_id, process in self.nodes.items():
                if process.poll() is not None:
                    raise RuntimeError(f"{node_id} has exited: {process.log_path.read_text()}")
            states = self.get_node_states()
            return all(states.get(node_id) == "up" and self.get_readiness_status(node_id) == 200
                       for node_id in node_ids)

        wait_until(are_all_up, "every node to be up", interval_s=0.2)

    def call_etcd(self, node_id, path, body=None):
        """Returns the reply of a member's JSON gateway, or None."""
        url = f"{get_url(node_id, CLIENT_PORT)}/v3/{path}"
        response = send_request(url, "POST", body or {}, timeout_s=5)
        return response.body if response.status == 200 else None

    def wait_for_etcd_leader(self, node_ids=None):
        """Returns the id of the member among node_ids, by default all, that is the leader."""

        def find_leader():
            for node_id in node_ids or self.list_nodes("etcd"):
                status = self.call_etcd(node_id, "maintenance/status")
                if status and status.get("leader") == status["header"]["member_id"]:
                    return node_id

        return wait_until(find_leader, "a leader of etcd")

    def create_room(self, **settings):
        return Room(self.api, **settings)


def format_toml(settings):
    return "".join(f"{key} = {json.dumps(value)}\n" for key, value in settings.items())
