"""Calls of libcuckoo return although the disk or the name server never answers.

No fault ends before the call has returned, so the tests need no bound on a duration.
"""

import select

import pytest

from support.api import count_frames
from support.dns import start_name_servers

TIMEOUT_MS = 500


def test_upload_of_an_empty_spool_returns_while_syncs_hang(device):
    device.spool_directory.mkdir()
    device.set_disk_fault("hung_syncs")
    assert device.start_app().upload_spool(TIMEOUT_MS)["result"] in ("OK", "UNAVAILABLE")


def test_offline_upload_returns_while_syncs_hang(device, room):
    device.fill_spool(room, is_killed=True)
    device.go_offline()
    device.set_disk_fault("hung_syncs")
    assert device.start_app().upload_spool(TIMEOUT_MS)["result"] == "UNAVAILABLE"


def test_upload_saves_the_frames_and_returns_while_removals_hang(device, room):
    frame_count = device.fill_spool(room, is_killed=True)
    device.set_disk_fault("hung_removals")
    device.start_app().upload_spool(timeout_ms=20_000)
    assert count_frames(room.wait_for_take(is_complete=True)) == frame_count


@pytest.mark.known_issue("MISS-64")
def test_upload_returns_while_a_directory_listing_hangs(device):
    device.spool_directory.mkdir()
    device.set_disk_fault("hung_listings")
    process = device.start_app().process
    process.stdin.write(f"upload {TIMEOUT_MS}\n".encode())
    assert select.select([process.stdout], [], [], 30)[0]


def test_destruction_returns_while_syncs_hang(device, room):
    app = device.start_singing(room)
    device.set_disk_fault("hung_syncs")
    app.wait_for_frames("saved", 100)
    app.send_request("destroy")


def test_destruction_and_upload_return_while_lookups_hang(sandbox, device, room):
    # One lookup then takes 3 * 5 * 30 s, far more than the timeout of a request to the app.
    with start_name_servers(sandbox, 3, "timeout:30 attempts:5") as servers:
        device.urls = [url.replace("127.0.0.1", "stage.test") for url in device.urls]
        app = device.start_singing(room)
        for server in servers:
            server.ignored_prefix = ""
        device.sing_offline(app, duration_s=2)
        app.send_request("destroy")
        assert app.upload_spool(TIMEOUT_MS)["result"] == "UNAVAILABLE"
