"""The API and its clients behind nginx, with extra slashes, and with tokens in any letter case."""

import json
import re
import socket
import urllib.parse
import wave

import pytest
import requests

from support.api import FRAME_RATE, UPLOAD_HEADERS, UploadingSinger, count_frames, send_request
from support.cluster import CLIENT_PORT, METRICS_PORT, format_toml, get_address, get_port, get_url
from support.nginx import BASE_URL, EXAMPLE_PATH, start_nginx
from support.polling import wait_until


@pytest.fixture
def session(sandbox, cluster):
    """Reaches BASE_URL, as do the sandbox's commands and apps."""
    certificate_path = start_nginx(sandbox, get_address("coordinator-0", CLIENT_PORT))
    sandbox.environment["SSL_CERT_FILE"] = str(certificate_path)
    cluster.config_path.write_text(
        format_toml({"coordinators": [f"{BASE_URL}/"], "api_key": cluster.api.api_key}))
    with requests.Session() as new_session:
        new_session.trust_env, new_session.verify = False, certificate_path
        yield new_session


def list_page_files(session, url):
    """Returns the status of each script, style and image of a page, by URL."""
    page = session.get(url)
    assert page.status_code == 200 and "text/html" in page.headers["content-type"], url
    paths = re.findall(r'(?:href|src)="([^"]+\.(?:js|css|svg))"', page.text)
    urls = [urllib.parse.urljoin(page.url, path) for path in paths]
    return {file_url: session.get(file_url).status_code for file_url in urls}


def test_manual_shows_the_tested_configuration():
    _, example = EXAMPLE_PATH.read_text().split("\n", 1)
    assert example in (EXAMPLE_PATH.parents[2] / "docs/deployment.md").read_text()


def test_commands_and_links_work_behind_a_path_prefix(sandbox, cluster, session):
    def query_json(*words):
        output_path = sandbox.directory / "output.json"
        with open(output_path, "wb") as output:
            sandbox.check_command("cuckoo", *words, "--json", stdout=output)
        return json.loads(output_path.read_text())

    # Above nginx's default limit for a request's body.
    with wave.open(str(sandbox.directory / "song.wav"), "wb") as file:
        file.setparams((1, 2, 48000, 0, "NONE", ""))
        file.writeframes(bytes(range(256)) * 8000)
    song = query_json("song", "add", "song.wav", "--title=Song")
    room, user_id = cluster.create_room(), "team/ann b?%"
    query_json("room", "set-song", room.id, song["id"])
    assert room.get_state()["song"]["frame_count"] == song["frame_count"]
    ticket = query_json("room", "ticket", room.id, user_id)["ticket"]
    singer = sandbox.start_command(
        "cuckoo", "sing", room.id, "--ticket", ticket, "--input", "song.wav")
    wait_until(lambda: (room.find_member(user_id) or {}).get("is_connected"), "the singer")
    room.start_take()
    room.wait_for_position(FRAME_RATE)
    query_json("room", "stop", room.id)
    room.wait_for_take(is_complete=True)
    assert singer.wait(60) == 0
    query_json("take", "export", room.take_id, "--output-dir", "export")
    assert (sandbox.directory / "export/mix.wav").stat().st_size > 2 * 48000

    authorization = {"Authorization": f"Bearer {cluster.api.api_key}"}
    user_url = f"{BASE_URL}/v1/users/{urllib.parse.quote(user_id, safe='')}"
    takes = session.get(f"{user_url}/takes", headers=authorization).json()["takes"]
    assert [take["take_id"] for take in takes] == [room.take_id]
    link = cluster.api.call("POST", f"/v1/takes/{room.take_id}/links")
    part = session.get(BASE_URL + link["mix_path"], headers={"Range": "bytes=0-99"})
    assert (part.status_code, len(part.content)) == (206, 100)

    link_output = sandbox.check_command("cuckoo", "take", "link", room.take_id)
    share_url = re.search(r"https:\S+", link_output)[0]
    invitation_url = query_json("room", "invite", room.id)["links"][0]["url"]
    for url in (BASE_URL, f"{BASE_URL}/console/", f"{BASE_URL}/room", invitation_url, share_url,
                share_url.replace("?", "/?"), f"{BASE_URL}/{link['share_path']}"):
        statuses = list_page_files(session, url)
        assert set(statuses.values()) == {200}, (url, statuses)
    assert link["token"] not in (sandbox.directory / "cuckoo.log").read_text()


@pytest.mark.parametrize("url", [f"{BASE_URL}/", "HTTPS://LocalHost/karaoke"])
def test_library_records_behind_a_path_prefix(session, device, room, url):
    device.urls = [url]
    frame_count = device.fill_spool(room)
    assert device.upload_spool()["result"] == "OK"
    assert count_frames(room.wait_for_take(is_complete=True)) == frame_count


def test_extra_slashes_are_ignored_except_in_a_deletion(cluster, room):
    for path in (f"{room.path}/", f"/{room.path}", "/v1/rooms/?limit=1"):
        assert room.id in json.dumps(cluster.api.call("GET", path)), path
    take_path = f"/v1/takes/{room.record_take()['take_id']}"
    assert cluster.api.get_final_response("DELETE", f"{take_path}/").status == 404
    cluster.api.call("GET", take_path)


def test_tokens_can_have_any_letter_case(sandbox, new_cluster, monkeypatch):
    new_cluster.settings["coordinator"]["metrics_token_file"] = "secrets/api-key"
    cluster = new_cluster.start()
    room, authorization = cluster.create_room(), f"bEARER {cluster.api.api_key}"
    monkeypatch.setitem(UPLOAD_HEADERS, "Content-Type", UPLOAD_HEADERS["Content-Type"].upper())
    singer = UploadingSinger(room, "ann")
    room.start_take()
    singer.upload_frames(10)
    singer.leave_room()
    room.send_command("stop")
    assert count_frames(room.wait_for_take()) == 10

    def send_get(url, **headers):
        return send_request(url, headers={"AUTHORIZATION": authorization, **headers})

    api_url = cluster.api.urls[0]
    part = send_get(f"{api_url}/v1/takes/{room.take_id}/mix", RANGE="BYTES=0-99")
    assert (part.status, len(part.body)) == (206, 100)
    rooms = send_get(f"{api_url}/v1/rooms", ACCEPT="Application/X-Protobuf")
    assert rooms.headers["content-type"] == "application/x-protobuf"
    assert send_get(f"{get_url('coordinator-0', METRICS_PORT)}/metrics").status == 200

    address = "127.0.0.1", get_port("coordinator-0", CLIENT_PORT)
    with socket.create_connection(address, timeout=60) as peer:
        peer.sendall(f"POST {room.path}/tickets HTTP/1.1\r\nHOST: localhost\r\n"
                     f"authorization: {authorization}\r\nTRANSFER-ENCODING: Chunked\r\n"
                     "EXPECT: 100-Continue\r\nCONNECTION: Close\r\n\r\n".encode())
        reader = peer.makefile("rb")
        assert reader.readline().startswith(b"HTTP/1.1 100")
        peer.sendall(b'F\r\n{"user_id":"b"}\r\n0\r\n\r\n')
        assert b'"ticket"' in reader.read()
