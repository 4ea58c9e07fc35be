"""A coordinator whose view of a real etcd is out of date gives current answers or errors."""

import contextlib
import json
import signal

import pytest

from support.api import UploadingSinger
from support.cluster import CLIENT_PORT, get_port
from support.polling import poll_until, wait_until

COORDINATOR_INDEXES = range(3)


@pytest.fixture
def cluster(new_cluster):
    new_cluster.settings["mixer"]["extra_silence_timeout_s"] = 900
    return new_cluster.start(etcd_count=3, coordinator_count=len(COORDINATOR_INDEXES))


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
def pause_leader(cluster):
    leader_id = cluster.wait_for_etcd_leader()
    cluster.pause_node(leader_id)
    yield
    cluster.resume_node(leader_id)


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


def lacks_room(cluster, path, room, coordinator_index):
    """Returns whether a ready coordinator answers path with status 200 and without the room."""
    status, body, _ = cluster.api.send_request("GET", path, coordinator_index=coordinator_index)
    is_ready = cluster.get_readiness_status(f"coordinator-{coordinator_index}") == 200
    return is_ready and status == 200 and room.id not in json.dumps(body)


@pytest.mark.parametrize(
    "inject_fault", [stall_log_of_leader, pause_leader, restart_leader_behind_a_full_firewall])
def test_no_coordinator_answers_from_an_old_index(cluster, inject_fault):
    feed_path = f"/v1/events?cursor={cluster.api.call('GET', '/v1/events')['cursor']}"
    with inject_fault(cluster):
        room = cluster.create_room()
        UploadingSinger(room, "ann")
        for index in COORDINATOR_INDEXES:
            assert not is_erasure_complete(cluster, "ann", index), "the user has a seat"
            for path in ("/v1/rooms", feed_path):
                assert poll_until(lambda: not lacks_room(cluster, path, room, index)), path


def test_coordinator_that_restarts_during_a_stall_omits_no_event(cluster):
    feed_path = f"/v1/events?cursor={cluster.api.call('GET', '/v1/events')['cursor']}"
    with stall_log_of_leader(cluster):
        first_room = cluster.create_room()
        first_room.send_command("close")
        cluster.restart_node("coordinator-2")
        wait_until(lambda: cluster.get_readiness_status("coordinator-2") == 200, "the restart")
    last_room = cluster.create_room()
    for index in COORDINATOR_INDEXES:
        def read_feed_with_last_room():
            text = json.dumps(cluster.api.call("GET", feed_path, coordinator_index=index))
            return last_room.id in text and text

        assert first_room.id in wait_until(read_feed_with_last_room, "the last room's event")
