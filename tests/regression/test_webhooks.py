"""Real coordinators deliver signed events to a receiver that uses the Standard Webhooks library."""

import base64
import json
import os
import shutil

import pytest

from support.cluster import UNUSED_PORT, format_toml
from support.nginx import BASE_URL, start_nginx
from support.polling import wait_until
from support.sandbox import PROGRAM_DIRECTORY, kill_process_group

RECEIVER_URL = f"http://127.0.0.1:{UNUSED_PORT}"


def make_secret():
    return "whsec_" + base64.b64encode(os.urandom(32)).decode()


def add_endpoint(cluster, name, secrets, **settings):
    directory = cluster.sandbox.directory / "webhooks"
    directory.mkdir(exist_ok=True)
    (directory / f"{name}.secret").touch(0o600)
    (directory / f"{name}.secret").write_text("\n".join(secrets))
    (directory / f"{name}.toml").write_text(
        format_toml({"secret_file": f"{name}.secret", **settings}))
    cluster.settings["coordinator"]["webhook_dir"] = "webhooks"


def start_receiver(sandbox, secret):
    program = PROGRAM_DIRECTORY / "webhook_receiver.js"
    return sandbox.start_process("receiver", [shutil.which("node"), program, UNUSED_PORT, secret])


def list_requests(receiver, target):
    records = map(json.loads, receiver.log_path.read_text().split("\n")[:-1])
    return [record for record in records if record["target"] == target]


def list_new_events(receiver, target):
    """Discards repeated messages by their id, as a receiver does."""
    payloads = {record["id"]: record["payload"] for record in list_requests(receiver, target)}
    assert all(payload["type"] == payload["data"]["type"] for payload in payloads.values())
    # A new cluster can start with this event.
    return [payload["data"] for payload in payloads.values()
            if payload["type"] != "history_unverified"]


def read_feed(cluster, cursor):
    events = cluster.api.call("GET", f"/v1/events?cursor={cursor}&limit=1000")["events"]
    return [event for event in events if event["type"] != "history_unverified"]


def test_events_outlast_the_receiver_and_the_sender(sandbox, new_cluster):
    secret, target = make_secret(), "/events/?key=a%20b"
    add_endpoint(new_cluster, "app", [make_secret(), secret], url=RECEIVER_URL + target)
    certificate_path = start_nginx(sandbox, f"127.0.0.1:{UNUSED_PORT}")
    add_endpoint(new_cluster, "takes", [secret], url=f"{BASE_URL}/",
                 types=["take_finished", "events_lost"], ca_file=str(certificate_path))
    add_endpoint(new_cluster, "untrusted", [secret], url=f"{BASE_URL}/untrusted")
    for name in ("redirect", "silent"):
        add_endpoint(new_cluster, name, [secret], url=f"{RECEIVER_URL}/{name}")
    receiver = start_receiver(sandbox, secret)
    cluster = new_cluster.start(coordinator_count=2)
    cursor = cluster.api.call("GET", "/v1/events")["cursor"]
    first_take = cluster.create_room().record_take("ann")
    wait_until(lambda: list_new_events(receiver, "/"), "the first take_finished")

    kill_process_group(receiver)
    room = cluster.create_room()
    second_take = room.record_take("erased-user")
    room.send_command("close")
    wait_until(lambda: cluster.api.call("DELETE", "/v1/users/erased-user")["is_complete"],
               "the erasure")

    def read_metric(node_id, name):
        return cluster.read_metric(node_id, f'cuckoo_webhook_{name}{{endpoint="app"}}')

    sender_id = wait_until(lambda: next(
        (node_id for node_id in cluster.list_nodes("coordinator")
         if read_metric(node_id, "sender") and read_metric(node_id, "lag_seconds") > 1), None),
        "a sender that reports its lag")
    expected = read_feed(cluster, cursor)
    cluster.stop_node(sender_id)
    start_receiver(sandbox, secret)

    def group_by_room(events):
        return sorted(events, key=lambda event: event["room_id"])

    wait_until(lambda: len(list_new_events(receiver, target)) >= len(expected), "all events")
    assert group_by_room(list_new_events(receiver, target)) == group_by_room(expected)
    wait_until(lambda: len(list_new_events(receiver, "/")) == 2, "the second take_finished")
    assert [event["take_id"] for event in list_new_events(receiver, "/")] == [
        first_take["take_id"], second_take["take_id"]]
    assert "erased-user" not in receiver.log_path.read_text()
    assert list_requests(receiver, "/redirect") and not list_requests(receiver, "/followed")
    assert not list_requests(receiver, "/untrusted")


def test_recovery_of_the_cluster_is_reported_as_a_gap(sandbox, new_cluster):
    secret = make_secret()
    add_endpoint(new_cluster, "app", [secret], url=RECEIVER_URL)
    receiver = start_receiver(sandbox, secret)
    cluster = new_cluster.start()

    def list_types():
        return [record["payload"]["type"] for record in list_requests(receiver, "/")]

    cluster.create_room()
    wait_until(lambda: "room_created" in list_types(), "the first event")
    assert "events_lost" not in list_types()
    cluster.stop_node("etcd-0")
    shutil.rmtree(cluster.get_data_directory("etcd-0"))
    cluster.start_node("etcd-0")
    cluster.wait_for_etcd_leader()
    sandbox.check_command(
        "cuckoo", "cluster", "recover", "--stores", ",".join(cluster.list_nodes("store")),
        "--config", cluster.get_config_path("coordinator-0"))
    cluster.wait_for_nodes()
    cluster.create_room()
    wait_until(lambda: "events_lost" in list_types() and list_types()[-1] == "room_created",
               "the gap, and then the new room")


@pytest.mark.parametrize("settings, secret, message", [
    ({"url": "http://app.invalid/hook"}, make_secret(), "needs https"),
    ({"url": "https://user:password@app.invalid/"}, make_secret(), "without a user name"),
    ({"url": RECEIVER_URL, "types": ["take_finish"]}, make_secret(), "not an event type"),
    ({"url": RECEIVER_URL}, "x" * 40, "must be whsec_"),
], ids=["plain_http", "user_name", "type", "secret"])
def test_bad_endpoint_stops_the_start(sandbox, new_cluster, settings, secret, message):
    add_endpoint(new_cluster, "app", [secret], **settings)
    new_cluster.start_etcd(1)
    new_cluster.start_node("coordinator-0")
    process = new_cluster.nodes["coordinator-0"]
    wait_until(lambda: process.poll() is not None, "the coordinator to exit")
    log = process.log_path.read_text()
    assert process.returncode == 2 and "app.toml" in log and message in log
    assert secret not in log and "password" not in log
