"""A stored cursor returns the same events after faults of the coordinators and of a real etcd."""

import signal

import pytest

from support.polling import wait_until

ETCD_PROBE = {"key": "AA=="}


def compact_etcd(cluster):
    """Discards the history up to a new revision, as the end of etcd's retention does."""
    leader_id = cluster.wait_for_etcd_leader()
    reply = wait_until(lambda: cluster.call_etcd(leader_id, "kv/put", ETCD_PROBE), "a write")
    revision = int(reply["header"]["revision"])

    def is_compacted():
        cluster.call_etcd(leader_id, "kv/compaction", {"revision": revision})
        return not cluster.call_etcd(leader_id, "kv/range", ETCD_PROBE | {"revision": revision - 1})

    wait_until(is_compacted, "the compaction")


def restart_etcd_leader(cluster, _record_events):
    compact_etcd(cluster)
    cluster.restart_node(cluster.wait_for_etcd_leader(), signal.SIGTERM)


def restart_coordinators_in_turn(cluster, _record_events):
    compact_etcd(cluster)
    for node_id in cluster.list_nodes("coordinator"):
        cluster.restart_node(node_id, signal.SIGTERM)
        wait_until(lambda: cluster.get_readiness_status(node_id) == 200, node_id, interval_s=0.01)


def restart_two_coordinators_while_the_third_is_paused(cluster, record_events):
    compact_etcd(cluster)
    cluster.pause_node("coordinator-2")
    for node_id in ("coordinator-0", "coordinator-1"):
        cluster.restart_node(node_id, signal.SIGKILL)
    record_events()
    cluster.resume_node("coordinator-2")


def restart_the_only_coordinator_that_reaches_etcd(cluster, record_events):
    firewall = cluster.sandbox.firewall
    cut_id = firewall.cut_links(cluster.list_nodes("coordinator")[1:], cluster.etcd_ids)
    record_events()
    compact_etcd(cluster)
    cluster.restart_node("coordinator-0", signal.SIGKILL)
    firewall.restore_links(cut_id)


def kill_every_coordinator(cluster, _record_events):
    node_ids = cluster.list_nodes("coordinator")
    for node_id in node_ids:
        cluster.stop_node(node_id)
    compact_etcd(cluster)
    for node_id in node_ids:
        cluster.start_node(node_id)


@pytest.mark.parametrize("inject_fault, coordinator_count", [
    (restart_etcd_leader, 3),
    (restart_coordinators_in_turn, 3),
    (restart_coordinators_in_turn, 6),
    (restart_two_coordinators_while_the_third_is_paused, 3),
    (restart_the_only_coordinator_that_reaches_etcd, 3),
    (kill_every_coordinator, 3),
])
def test_cursor_returns_every_event_after(new_cluster, inject_fault, coordinator_count):
    cluster = new_cluster.start(etcd_count=3, coordinator_count=coordinator_count)
    path = f"/v1/events?cursor={cluster.api.call('GET', '/v1/events')['cursor']}"
    expected_events = []

    def record_events():
        room = cluster.create_room()
        room.send_command("close")
        expected_events.extend([("room_created", room.id), ("room_closed", room.id)])

    def read_all_events(coordinator_index):
        page = cluster.api.call("GET", path, coordinator_index=coordinator_index)
        events = [(event["type"], event["room_id"]) for event in page["events"]]
        return expected_events[-1] in events and events

    record_events()
    inject_fault(cluster, record_events)
    record_events()
    for index in range(coordinator_count):
        events = wait_until(lambda: read_all_events(index), "the last event")
        assert [event for event in events if event in expected_events] == expected_events
