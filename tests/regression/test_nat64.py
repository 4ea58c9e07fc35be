"""A phone on an IPv6-only network with NAT64 and DNS64 sings with IPv4-only nodes."""

import pytest

from support.api import FRAME_RATE, count_frames
from support.app import Device
from support.cluster import CLIENT_PORT, get_port
from support.nat64 import SERVER_IP, SERVER_NAME, Nat64Network
from support.polling import wait_until


def start_phone(cluster, prefix, api_host):
    network = Nat64Network(cluster.sandbox, prefix)
    for node_id in ("mixer-0", "mixer-1", "mixer-2"):
        address = f"{SERVER_IP}:{get_port(node_id, CLIENT_PORT)}"
        cluster.settings[node_id]["media_listen"] = [address]
    api_port = get_port("coordinator-0", CLIENT_PORT)
    cluster.settings["coordinator"] = {
        "api_listen": f"0.0.0.0:{api_port}", "behind_tls_proxy": True}
    device = Device(cluster.start())
    device.urls, device.wrapper = [f"http://{api_host}:{api_port}"], network.wrapper
    return network, device


def finish_complete_take(room, app):
    room.send_command("stop")
    status = app.leave_room()
    assert status["abandoned_frame_count"] == status["unsaved_frame_count"] == 0
    assert count_frames(room.wait_for_take(is_complete=True)) == status["saved_frame_count"]


def wait_for_live_frames(room, user_id):
    """An upload can save frames too, but only the media path gets them into the mix."""

    def count_mixed_frames():
        return room.find_member(user_id).get("link", {}).get("mixed_frames", 0)

    expected_count = count_mixed_frames() + FRAME_RATE
    wait_until(lambda: count_mixed_frames() >= expected_count, "frames in the live mix")


@pytest.mark.parametrize("transport, nat64_prefix, api_host", [
    ("udp", "2001:db8:64::/96", SERVER_NAME),
    ("tls", "2001:db8:64:1::/64", SERVER_IP),
])
def test_singer_records_through_a_failover(
        sandbox, new_cluster, transport, nat64_prefix, api_host):
    _, device = start_phone(new_cluster, nat64_prefix, api_host)
    if transport == "tls":
        sandbox.firewall.drop_packets("iifname nat64 meta l4proto udp")
    room = new_cluster.create_room()
    app = device.start_singing(room)
    wait_for_live_frames(room, device.name)
    new_cluster.stop_node(room.get_state()["primary"])
    wait_for_live_frames(room, device.name)
    wait_until(lambda: app.get_status()["transport"] == transport, f"the transport {transport}")
    finish_complete_take(room, app)


def test_singer_continues_after_losing_ipv4(new_cluster):
    network, device = start_phone(new_cluster, "2001:db8:6400::/40", SERVER_NAME)
    network.add_ipv4()
    room = new_cluster.create_room()
    app = device.start_singing(room)
    network.remove_ipv4()
    wait_for_live_frames(room, device.name)
    finish_complete_take(room, app)
