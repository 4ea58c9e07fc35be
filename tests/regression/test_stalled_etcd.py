"""Coordinators give current answers or errors while a real etcd stalls or is full."""

import contextlib
import json
import signal
import time

import pytest

from support.api import UploadingSinger
from support.cluster import CLIENT_PORT, get_port
from support.polling import poll_until, wait_until

COORDINATOR_INDEXES = range(3)


@pytest.fixture
def cluster(new_cluster):
    new_cluster.settings["mixer"]["extra_silence_timeout_s"] = 900
    new_cluster.start(etcd_count=3, coordinator_count=len(COORDINATOR_INDEXES))
    time.sleep(6)  # Nodes select etcd's leader within 5 s. A fault before that would be harmless.
    return new_cluster


@contextlib.contextmanager
def stall_log_of_leader(cluster):
    """The leader's syncs hang, so it applies nothing more, and its connections stay open."""
    leader_id = cluster.wait_for_etcd_leader()
    follower_ids = set(cluster.etcd_ids) - {leader_id}
    paths = cluster.get_data_directory(leader_id).glob("member/wal/*.wal")
    with cluster.sandbox.inject_fault(
            cluster.nodes[leader_id], "fdatasync,fsync", "delay_enter=900s", paths):
        cluster.call_etcd(leader_id, "kv/put", {"key": "AA=="})
        cluster.wait_for_etcd_leader(follower_ids)
        yield


@contextlib.contextmanager
def restart_leader_behind_a_full_firewall(cluster):
    """New connections to etcd are dropped, as with a full conntrack table. Old ones work."""
    leader_id = cluster.wait_for_etcd_leader()
    ports = ",".join(str(get_port(node_id, CLIENT_PORT)) for node_id in cluster.etcd_ids)
    cut_id = cluster.sandbox.firewall.drop_packets(
        f"tcp dport {{{ports}}} tcp flags & (syn | ack) == syn")
    cluster.restart_node(leader_id, signal.SIGTERM)
    yield
    cluster.sandbox.firewall.restore_links(cut_id)


def is_erasure_complete(cluster, user_id, coordinator_index):
    status, body, _ = cluster.api.send_request(
        "DELETE", f"/v1/users/{user_id}", coordinator_index=coordinator_index)
    return status == 200 and body["is_complete"]


def get_feed_path(cluster):
    return f"/v1/events?cursor={cluster.api.call('GET', '/v1/events')['cursor']}"


def list_successful_answers(cluster, path):
    responses = [cluster.api.send_request("GET", path, coordinator_index=index)
                 for index in COORDINATOR_INDEXES]
    return [json.dumps(body) for status, body, _ in responses if status == 200]


@pytest.mark.parametrize(
    "inject_fault", [stall_log_of_leader, restart_leader_behind_a_full_firewall])
def test_no_coordinator_answers_from_an_old_index(cluster, inject_fault):
    feed_path = get_feed_path(cluster)
    with inject_fault(cluster):
        room = cluster.create_room()
        UploadingSinger(room, "ann")
        for path in ("/v1/rooms", feed_path):
            assert all(room.id in text for text in list_successful_answers(cluster, path)), path
        assert not any(is_erasure_complete(cluster, "ann", index) for index in COORDINATOR_INDEXES)


def test_erasure_is_complete_only_without_a_seat_or_an_event_while_a_member_is_paused(cluster):
    feed_path = get_feed_path(cluster)
    # Only the member that serves a coordinator's watch matters.
    for node_id in cluster.etcd_ids:
        room = cluster.create_room()
        seated_id, departed_id = f"seated-{room.id}", f"departed-{room.id}"
        UploadingSinger(room, departed_id).leave_room()
        cluster.pause_node(node_id)
        UploadingSinger(room, seated_id)
        for index in COORDINATOR_INDEXES:
            assert not is_erasure_complete(cluster, seated_id, index)
        if is_erasure_complete(cluster, departed_id, 0):
            assert departed_id not in "".join(list_successful_answers(cluster, feed_path))
        cluster.resume_node(node_id)


def test_status_names_etcd_while_its_quota_is_exceeded(new_cluster):
    new_cluster.settings["etcd"]["quota-backend-bytes"] = 8 << 20
    cluster = new_cluster.start()
    filler = {"key": "AA==", "value": "AAAA" * 100_000}

    def has_alarm():
        cluster.call_etcd("etcd-0", "kv/put", filler)
        return (cluster.call_etcd("etcd-0", "maintenance/alarm") or {}).get("alarms")

    def names_etcd():
        assert cluster.api.send_request("POST", "/v1/rooms", {}).status != 201
        return "etcd" in cluster.api.call("GET", "/v1/status")["refusal_reason"]

    wait_until(has_alarm, "etcd's alarm")
    assert poll_until(names_etcd)
