"""A Testbed with any number of coordinators beside three etcd members, and with chosen racks."""

import base64
import json
import re
import struct
import subprocess
import tomllib
import urllib.request
from pathlib import Path

import testbed as testbed_module
from testbed import wait_until

ETCD_MEMBER_COUNT = 3
BLOCK = struct.Struct("<dqII")
NODE_PREFIX = "/cuckoo/v1/nodes/"


def replace_settings(text, **settings):
    for key, value in settings.items():
        text = re.sub(rf"(?m)^{key} = .*$", f"{key} = {json.dumps(value)}", text)
    return text


def measure_gap_ms(listener, singer_slot, start_time, end_time):
    """Returns the longest time in which the singer's tone did not advance in listener's output."""
    data = Path(f"{listener.output_prefix}.bin").read_bytes()
    times, previous_tone = [start_time], 0
    for block_time, _, tones, _ in BLOCK.iter_unpack(data[: len(data) - len(data) % BLOCK.size]):
        tone = tones >> 4 * singer_slot & 15
        if start_time < block_time < end_time and tone not in (0, previous_tone):
            times.append(block_time)
        previous_tone = tone
    return round(1000 * max(end - start for start, end in zip(times, times[1:] + [end_time])))


class LargeTestbed(testbed_module.Testbed):
    def start_cluster(self, mixers=3, stores=3, coordinators=3, up_arguments=(), racks=None):
        """racks maps node ids to racks. Any other node N is in rack-N."""
        self.racks = dict(racks or {})
        super().start_cluster(mixers, stores, ETCD_MEMBER_COUNT, up_arguments)
        for index in range(ETCD_MEMBER_COUNT, coordinators):
            self.add_coordinator(index)
        wait_until(lambda: all(map(self.is_ready, self.metrics_ports)), 60, "every /readyz")

    def add_coordinator(self, index):
        name, port = f"coordinator-{index}", self.base_port + 3000 + 3 * index
        path = self.data_directory / name / "node.toml"
        path.parent.mkdir()
        path.write_text(
            replace_settings(
                (self.data_directory / "coordinator-0/node.toml").read_text(),
                id=name,
                rack=f"rack-{index}",
                api_listen=f"127.0.0.1:{port}",
                listen=f"127.0.0.1:{port + 1}",
                metrics_listen=f"127.0.0.1:{port + 2}",
            )
        )
        self.commands[name] = [*self.commands["coordinator-0"][:-1], str(path)]
        self.ports[name], self.metrics_ports[name] = [port + 1, port], port + 2
        self.api_ports.append(port)
        self.urls.append(f"http://127.0.0.1:{port}")
        self.start_node(name)

    def add_mixer(self, index):
        name, port = f"mixer-{index}", self.base_port + 5000 + 3 * index
        path = self.data_directory / name / "node.toml"
        path.parent.mkdir()
        path.write_text(
            replace_settings(
                (self.data_directory / "mixer-0/node.toml").read_text(),
                id=name,
                rack=f"rack-{index}",
                media_listen=[f"127.0.0.1:{port}"],
                listen=f"127.0.0.1:{port + 1}",
                metrics_listen=f"127.0.0.1:{port + 2}",
            )
        )
        self.commands[name] = [*self.commands["mixer-0"][:-1], str(path)]
        self.ports[name], self.metrics_ports[name] = [port + 1, port], port + 2
        self.start_node(name)

    def start_node(self, name):
        if name in self.racks:
            path = self.data_directory / name / "node.toml"
            path.write_text(replace_settings(path.read_text(), rack=self.racks[name]))
        super().start_node(name)

    def read_metrics_page(self, name, path):
        """Returns the body, or None unless the status is 200."""
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        url = f"http://127.0.0.1:{self.metrics_ports[name]}{path}"
        try:
            with opener.open(url, timeout=2) as response:
                return response.read().decode()
        except OSError:
            return None

    def is_ready(self, name):
        return self.read_metrics_page(name, "/readyz") is not None

    def run_etcdctl(self, *arguments):
        node = tomllib.loads((self.data_directory / "coordinator-0/node.toml").read_text())
        return json.loads(
            subprocess.check_output(
                [
                    "etcdctl",
                    "--write-out=json",
                    f"--endpoints={','.join(node['etcd_endpoints'])}",
                    f"--cacert={node['etcd_ca_file']}",
                    f"--cert={node['etcd_cert_file']}",
                    f"--key={node['etcd_key_file']}",
                    *arguments,
                ],
                stderr=subprocess.DEVNULL,
            )
        )

    def list_registered_coordinators(self):
        """In order of registration: the first three index, and the last of seven relays commits."""
        entries = self.run_etcdctl("get", "--prefix", "--keys-only", NODE_PREFIX + "coordinator")
        return [
            base64.b64decode(entry["key"]).decode().removeprefix(NODE_PREFIX)
            for entry in sorted(entries.get("kvs", []), key=lambda e: e["mod_revision"])
        ]


def run_case(check_case, default_base_port, **options):
    testbed_module.Testbed = LargeTestbed
    testbed_module.run_case(check_case, default_base_port, **options)
