"""Writes events to etcd while a webhook's receiver is down, then times their delivery to nginx.

Every event has a user id, which is the slow case. Those beyond 500,000 go through the object store.
"""

import argparse
import base64
import contextlib
import json
import random
import time

import psutil

from support.api import encode_field, encode_fixed_field
from support.cluster import UNUSED_PORT, Cluster, format_toml
from support.polling import wait_until
from support.sandbox import Sandbox

BATCHES_PER_SEGMENT = 60
ROOM_COUNT = 40_000
MEMBER_JOINED = 8
DELIVERY_METRIC = 'cuckoo_webhook_deliveries_total{endpoint="app"}'
# The second server makes nginx read, and so log, each request's body.
NGINX_CONFIG = f"""daemon off; master_process off; pid nginx.pid;
events {{ worker_connections 2048; }}
http {{
  log_format body escape=none $request_body;
  access_log off;
  keepalive_requests 1000000;
  upstream sink {{ server 127.0.0.1:{UNUSED_PORT - 1}; keepalive 256; keepalive_requests 1000000; }}
  server {{
    listen 127.0.0.1:{UNUSED_PORT};
    access_log bodies.log body buffer=64k flush=100ms;
    location / {{ proxy_pass http://sink; proxy_http_version 1.1; proxy_set_header Connection ""; }}
  }}
  server {{ listen 127.0.0.1:{UNUSED_PORT - 1}; return 204; }}
}}"""


def write_events(cluster, event_count):
    """Returns each room's last sequence. A hundredth of the rooms has a fifth of the events."""
    sequences = {}
    for first_index in range(0, event_count, BATCHES_PER_SEGMENT):
        segment = b""
        for index in range(first_index, min(first_index + BATCHES_PER_SEGMENT, event_count)):
            room_id = 1 + random.randrange(ROOM_COUNT // (100 if index % 5 == 0 else 1))
            sequences[room_id] = sequences.get(room_id, 0) + 1
            event = (encode_field(1, MEMBER_JOINED) + encode_fixed_field(2, room_id) +
                     encode_field(3, sequences[room_id]) +
                     encode_field(5, encode_field(4, f"user-{index:032}".encode())))
            segment += encode_field(1, encode_fixed_field(2, index + 1) + encode_field(3, event))
        key = f"/cuckoo/v2/events/segments/{random.getrandbits(64):016x}".encode()
        put = {"key": base64.b64encode(key).decode(), "value": base64.b64encode(segment).decode()}
        assert cluster.call_etcd("etcd-0", "kv/put", put)
    return sequences


def read_delivered_sequences(path):
    """Returns each room's last sequence, and fails if one was skipped."""
    sequences = {}
    with open(path) as lines:
        for event in (json.loads(line)["data"] for line in lines):
            room_id = int(event["room_id"], 16)
            if room_id != 0:
                assert event["sequence"] <= sequences.get(room_id, 0) + 1, event
                sequences[room_id] = max(event["sequence"], sequences.get(room_id, 0))
    return sequences


def measure_backlog(sandbox, event_count):
    directory = sandbox.directory
    (directory / "webhooks").mkdir()
    (directory / "webhooks/secret").touch(0o600)
    (directory / "webhooks/secret").write_text("whsec_" + "A" * 32)
    (directory / "webhooks/app.toml").write_text(
        format_toml({"url": f"http://127.0.0.1:{UNUSED_PORT}", "secret_file": "secret"}))
    (directory / "nginx.conf").write_text(NGINX_CONFIG)
    cluster = Cluster(sandbox)
    cluster.settings["coordinator"]["webhook_dir"] = "webhooks"
    cluster.start(mixer_count=1)
    expected = write_events(cluster, event_count)
    coordinator = psutil.Process(cluster.nodes["coordinator-0"].pid)

    start_time, start_cpu_s = time.monotonic(), sum(coordinator.cpu_times()[:2])
    sandbox.start_process("nginx", ["nginx", "-e", "stderr", "-p", directory, "-c", "nginx.conf"])
    wait_until(lambda: cluster.read_metric("coordinator-0", DELIVERY_METRIC) >= event_count,
               "the deliveries", timeout_s=600, interval_s=0.5)
    duration_s = time.monotonic() - start_time
    cpu_s = sum(coordinator.cpu_times()[:2]) - start_cpu_s
    objects = list((directory / "objects/events").glob("*"))
    print(f"{event_count / duration_s:.0f} events a second; {1e6 * cpu_s / event_count:.0f} us of "
          f"the coordinator's CPU each; {coordinator.memory_info().rss >> 20} MiB resident; "
          f"{len(objects)} objects of {sum(path.stat().st_size for path in objects)} bytes")
    wait_until(lambda: read_delivered_sequences(directory / "bodies.log") == expected,
               "every event, in order", interval_s=1)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("prefix")
    parser.add_argument("--event-count", type=int, default=700_000)
    arguments = parser.parse_args()
    with contextlib.closing(Sandbox(arguments.prefix)) as new_sandbox:
        measure_backlog(new_sandbox, arguments.event_count)
