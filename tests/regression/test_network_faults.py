"""Clients and nodes on networks that block UDP or have a failed name server."""

import pytest

from support.api import FRAME_RATE, count_frames
from support.cluster import NODE_PORT, get_port
from support.dns import start_name_servers


@pytest.fixture
def name_servers(sandbox):
    with start_name_servers(sandbox, 2) as servers:
        yield servers


@pytest.fixture
def cluster_with_host_names(name_servers, new_cluster):
    for node_id in ("store-0", "store-1", "store-2"):
        port = get_port(node_id, NODE_PORT)
        new_cluster.settings[node_id]["advertise"] = f"{node_id}.stage.test:{port}"
    return new_cluster.start()


def test_singer_without_udp_records_a_complete_take_through_a_tunnel(sandbox, device, room):
    sandbox.firewall.cut_client(device.name, "udp")
    app = device.start_singing(room)
    app.wait_for_frames("saved", 2 * FRAME_RATE)
    assert app.get_status()["transport"] == "tls"
    room.send_command("stop")
    status = app.leave_room()
    assert status["abandoned_frame_count"] == status["unsaved_frame_count"] == 0
    assert count_frames(room.wait_for_take(is_complete=True)) == status["saved_frame_count"]


def test_commands_work_while_the_first_name_server_is_down(sandbox, cluster, name_servers):
    cluster.write_client_config(
        [url.replace("127.0.0.1", "stage.test") for url in cluster.api.urls])
    name_servers[0].ignored_prefix = ""
    sandbox.check_command("cuckoo", "status")


def test_restarted_stores_save_while_the_first_name_server_is_down(
        cluster_with_host_names, name_servers):
    cluster = cluster_with_host_names
    name_servers[0].ignored_prefix = ""
    for node_id in ("store-0", "store-1"):
        cluster.restart_node(node_id)
        cluster.wait_for_nodes()
    assert count_frames(cluster.create_room().record_take()) == FRAME_RATE


def test_unanswered_name_of_a_dead_store_does_not_block_the_other_names(
        cluster_with_host_names, name_servers):
    cluster = cluster_with_host_names
    cluster.stop_node("store-0")
    for server in name_servers:
        server.ignored_prefix = "store-0"
    for node_id in cluster.list_nodes("mixer") + ["coordinator-0"]:
        cluster.restart_node(node_id)
    cluster.wait_for_nodes()
    assert count_frames(cluster.create_room().record_take()) == FRAME_RATE
