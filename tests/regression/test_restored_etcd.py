"""etcd is restored without `cuckoo cluster recover`, or is maintained and must raise no alarm."""

import base64
import shutil
import signal

import pytest

from support.api import FRAME_RATE, count_frames
from support.cluster import CLIENT_PORT, NODE_PORT, get_url
from support.polling import wait_until


def stop_nodes(cluster, *roles):
    node_ids = [node_id for role in roles for node_id in cluster.list_nodes(role)]
    for node_id in node_ids:
        cluster.stop_node(node_id)
    return node_ids


def start_nodes(cluster, node_ids):
    for node_id in node_ids:
        cluster.start_node(node_id)


def run_etcdctl(cluster, node_id, *arguments):
    cluster.sandbox.check_command(
        "etcdctl", f"--endpoints={get_url(node_id, CLIENT_PORT)}", "--command-timeout=60s",
        *arguments)


def get_cursor(cluster):
    return cluster.api.call("GET", "/v1/events")["cursor"]


def count_unverified_history_events(cluster, cursor):
    events = cluster.api.call("GET", f"/v1/events?cursor={cursor}")["events"]
    return [(event["type"], int(event["room_id"], 16), event["sequence"])
            for event in events].count(("history_unverified", 0, 0))


def test_restored_snapshot_is_refused_while_every_store_is_down(cluster):
    room = cluster.create_room()
    get_cursor(cluster)
    # The restored log must not reach the length of the original during the test.
    for _ in range(1000):
        cluster.call_etcd("etcd-0", "kv/deleterange", {"key": "AA=="})
    revision = int(cluster.call_etcd("etcd-0", "maintenance/status")["header"]["revision"])
    query = {"key": base64.b64encode(b"/cuckoo/v2/attestation").decode(),
             "min_mod_revision": revision + 1}
    wait_until(lambda: "kvs" in (cluster.call_etcd("etcd-0", "kv/range", query) or {}),
               "a later attestation")
    store_ids = stop_nodes(cluster, "store")
    run_etcdctl(cluster, "etcd-0", "snapshot", "save", "backup")
    room.send_command("close")
    node_ids = stop_nodes(cluster, "etcd", "mixer", "coordinator")
    shutil.rmtree(cluster.get_data_directory("etcd-0"))
    peer_url = get_url("etcd-0", NODE_PORT)
    run_etcdctl(cluster, "etcd-0", "snapshot", "restore", "backup", "--name=etcd-0",
                f"--data-dir={cluster.get_data_directory('etcd-0')}",
                f"--initial-cluster=etcd-0={peer_url}", f"--initial-advertise-peer-urls={peer_url}")
    start_nodes(cluster, node_ids)
    wait_until(lambda: "its Raft index is" in str(cluster.api.send_request("GET", room.path).body),
               "the refusal of etcd")

    start_nodes(cluster, store_ids)
    cluster.sandbox.check_command(
        "cuckoo", "cluster", "recover", "--config", cluster.get_config_path("coordinator-0"),
        "--stores", ",".join(store_ids))
    assert cluster.api.call("GET", "/v1/rooms")["rooms"] == []


def test_copied_directory_is_reported_to_every_cursor(cluster):
    room = cluster.create_room()
    early_cursor = get_cursor(cluster)
    store_ids = stop_nodes(cluster, "store")
    data_directory = cluster.get_data_directory("etcd-0")
    backup = cluster.sandbox.directory / "backup"
    cluster.pause_node("etcd-0")
    shutil.copytree(data_directory, backup)
    cluster.resume_node("etcd-0")
    room.send_command("close")
    late_cursor = get_cursor(cluster)
    node_ids = stop_nodes(cluster, "etcd", "mixer", "coordinator")
    shutil.rmtree(data_directory)
    backup.rename(data_directory)
    start_nodes(cluster, node_ids + store_ids)

    assert count_unverified_history_events(cluster, early_cursor) == 1
    response = cluster.api.get_final_response("GET", f"/v1/events?cursor={late_cursor}")
    assert response.status == 409 or count_unverified_history_events(cluster, late_cursor) == 1


def test_maintenance_and_restarts_of_etcd_are_not_taken_for_a_restore(new_cluster):
    new_cluster.settings["etcd"]["strict-reconfig-check"] = "false"
    cluster = new_cluster.start(etcd_count=3)
    room = cluster.create_room()
    cursor = get_cursor(cluster)
    run_etcdctl(cluster, "etcd-0", "defrag")
    cluster.stop_node("etcd-1")
    shutil.rmtree(cluster.get_data_directory("etcd-1"))
    cluster.wait_for_etcd_leader()
    cluster.sandbox.check_command(
        "cuckoo", "etcd", "rejoin", "--name", "etcd-1", "--peer-url", get_url("etcd-1", NODE_PORT),
        "--etcd-endpoints", ",".join(cluster.get_etcd_urls()),
        "--data-dir", cluster.get_data_directory("etcd-1"),
        "--", "etcd", *cluster.get_etcd_listen_flags("etcd-1"))
    cluster.start_node("etcd-1")
    # The new coordinator can compare only the rejoined member's Raft index.
    cluster.settings["coordinator"]["etcd_endpoints"] = [get_url("etcd-1", CLIENT_PORT)]
    cluster.restart_node("coordinator-0", signal.SIGKILL)
    earlier_count = count_unverified_history_events(cluster, cursor)

    start_nodes(cluster, stop_nodes(cluster, "etcd"))
    wait_until(lambda: count_unverified_history_events(cluster, cursor) > earlier_count,
               "the event history_unverified")
    assert room.send_command("close")["sequence"] > 0


def lose_take_that_began_without_stores(cluster, room, app, down_count, before_loss=lambda: None):
    """Stops down_count stores and starts a take. Then loses the mixers and etcd, and recovers."""
    store_ids = cluster.list_nodes("store")
    for node_id in store_ids[:down_count]:
        cluster.stop_node(node_id)

    def list_refusal_reasons():
        nodes = cluster.api.call("GET", "/v1/status")["nodes"]
        return [node.get("load", {}).get("refusal_reason", "") for node in nodes]

    wait_until(lambda: list_refusal_reasons().count("too few stores accept writes") == 3,
               "every mixer to notice the outage")
    room.start_take()
    app.wait_for_frames("unsaved", 2 * FRAME_RATE)
    before_loss()
    node_ids = stop_nodes(cluster, "mixer", "etcd")
    shutil.rmtree(cluster.get_data_directory("etcd-0"))
    start_nodes(cluster, node_ids + store_ids[:down_count])
    cluster.sandbox.check_command(
        "cuckoo", "cluster", "recover", "--config", cluster.get_config_path("coordinator-0"),
        "--stores", ",".join(store_ids))
    cluster.accept_losses(store_ids[:down_count])


@pytest.mark.parametrize("down_count", [
    pytest.param(2, id="one_store"),
    pytest.param(3, id="no_store"),
])
def test_take_without_a_store_quorum_outlasts_its_mixers_and_etcd(
        cluster, room, device, down_count):
    app = device.join_room(room)
    lose_take_that_began_without_stores(cluster, room, app, down_count)
    if down_count < 3:  # Otherwise only the app's upload makes the take known.
        assert cluster.api.get_final_response("GET", f"/v1/takes/{room.take_id}").status == 200
    status = app.leave_room()
    assert status["result"] == "OK" and status["saved_frame_count"] >= 2 * FRAME_RATE
    wait_until(lambda: count_frames(room.wait_for_take()) == status["saved_frame_count"],
               "a revision with every frame")


def test_spool_of_an_ended_app_saves_a_take_that_no_server_knows(cluster, room, device):
    app = device.join_room(room)
    frame_counts = []

    def end_app():
        frame_counts.append(device.sing_offline(app, duration_s=1))
        app.send_request("destroy")

    lose_take_that_began_without_stores(cluster, room, app, 3, end_app)
    assert cluster.api.get_final_response("GET", f"/v1/takes/{room.take_id}").status == 404
    device.go_online()
    outcome = app.upload_spool()
    assert (outcome["result"], outcome["abandoned_frame_count"]) == ("OK", 0)
    assert count_frames(room.wait_for_take()) == frame_counts[0] >= 3 * FRAME_RATE
