"""Open bugs of the API, the webhooks and the command line that need no fault of a node's disk."""

import base64
import http.server
import os
import threading
import wave

import pytest

from support.api import UploadingSinger
from support.cluster import format_toml
from support.polling import wait_until


def receive_song_changes(cluster, response):
    """Starts the cluster and a receiver on port 80. Returns the list of its requests' headers."""
    requests = []

    class Receiver(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            if b"song_changed" in self.rfile.read(int(self.headers["content-length"])):
                requests.append(self.headers)
            self.wfile.write(response)

    server = http.server.ThreadingHTTPServer(("127.0.0.1", 80), Receiver)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    directory = cluster.sandbox.directory / "webhooks"
    directory.mkdir()
    (directory / "app.secret").touch(0o600)
    (directory / "app.secret").write_text("whsec_" + base64.b64encode(os.urandom(32)).decode())
    (directory / "app.toml").write_text(format_toml(
        {"secret_file": "app.secret", "url": "http://127.0.0.1/events", "types": ["song_changed"]}))
    cluster.settings["coordinator"]["webhook_dir"] = "webhooks"
    room = cluster.start().create_room()
    for song_id in ("first", "second"):
        room.send_command("set_song", song={"id": song_id})
    wait_until(lambda: len(requests) >= 2, "two requests")
    return requests


@pytest.mark.known_issue("HANG-288")
def test_webhook_is_acknowledged_by_200_with_a_malformed_body(new_cluster):
    requests = receive_song_changes(
        new_cluster, b'HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n{"ok":true}\r\n')
    assert requests[0]["webhook-id"] != requests[1]["webhook-id"]


@pytest.mark.known_issue("MISS-315")
def test_webhook_omits_the_default_port_from_its_host_header(new_cluster):
    requests = receive_song_changes(new_cluster, b"HTTP/1.1 204 No Content\r\n\r\n")
    assert requests[0]["host"] == "127.0.0.1"


@pytest.mark.known_issue("MISS-318")
def test_page_of_events_keeps_its_limit(cluster, room):
    room.send_command("play")
    cursor = cluster.api.call("GET", "/v1/events")["cursor"]
    room.send_command("close")
    path = f"/v1/events?cursor={cursor}&limit=1&wait_s=5"
    assert len(wait_until(lambda: cluster.api.call("GET", path)["events"], "an event")) == 1


@pytest.mark.known_issue("MISS-326")
def test_room_created_has_the_rooms_sequence(cluster):
    cursor = cluster.api.call("GET", "/v1/events")["cursor"]
    cluster.create_room()

    def list_creations():
        events = cluster.api.call("GET", f"/v1/events?cursor={cursor}")["events"]
        return [event for event in events if event["type"] == "room_created"]

    assert wait_until(list_creations, "room_created")[0]["sequence"] != 0


@pytest.mark.known_issue("MISS-324")
def test_cross_origin_isolated_page_may_embed_a_links_rendition(cluster, room):
    link = cluster.api.call("POST", f"/v1/takes/{room.record_take()['take_id']}/links")
    response = cluster.api.get_final_response("GET", link["rendition_path"], token="")
    assert response.headers.get("cross-origin-resource-policy") == "cross-origin"


@pytest.mark.known_issue("MISS-319")
def test_song_file_with_a_latin_1_name_is_added_or_its_name_is_blamed(sandbox, cluster):
    name = os.fsdecode("Café.wav".encode("latin-1"))
    with wave.open(str(sandbox.directory / name), "wb") as file:
        file.setparams((1, 2, 8000, 0, "NONE", ""))
        file.writeframes(bytes(16000))
    exit_status, output = sandbox.run_command("cuckoo", "song", "add", name)
    assert exit_status == 0 or "title" in output or "name" in output


@pytest.mark.known_issue("MISS-313")
def test_mute_gets_503_while_two_stores_are_silent(cluster, room):
    UploadingSinger(room, "ann")
    room.start_take()
    for node_id in ("store-0", "store-1"):
        cluster.pause_node(node_id)
    mute = {"kind": "set_muted", "user_id": "ann", "flag": True}
    for _ in range(10):
        assert cluster.api.send_request("POST", f"{room.path}/commands", mute).status == 503
