"""What a relaunched app recovers from its spool, on real filesystems."""

import contextlib

import pytest

from support.api import FRAME_RATE, count_frames
from support.app import SHARED_MEMORY, fill_filesystem
from support.sandbox import make_strace_command


def check_upload_completes_take(device, room, frame_count):
    outcome = device.upload_spool()
    assert outcome["result"] == "OK"
    assert outcome["abandoned_frame_count"] == outcome["unsaved_frame_count"] == 0
    assert count_frames(room.wait_for_take(is_complete=True)) == frame_count


def check_upload_reports_unknown_end(device, room, frame_count):
    outcome = device.upload_spool()
    assert outcome["result"] == "UNKNOWN_OUTCOME"
    assert outcome["abandoned_frame_count"] == 0
    take = room.wait_for_take()
    assert count_frames(take) < frame_count
    assert not take["is_complete"]


def sing_offline_until_killed(device, room, app):
    frame_count = device.sing_offline(app)
    app.kill()
    device.go_online()
    room.send_command("stop")
    return frame_count


def list_frame_files(device):
    """Returns the spool's files that hold audio, oldest first."""
    paths = [path for path in device.list_spool_files() if path.stat().st_size > 4096]
    return sorted(paths, key=lambda path: path.stat().st_mtime_ns)


@pytest.mark.parametrize("full_filesystem", ["disk", "shared_memory"])
def test_kill_with_one_full_filesystem_loses_nothing(device, room, full_filesystem):
    with contextlib.ExitStack() as faults:
        if full_filesystem == "shared_memory":
            faults.enter_context(fill_filesystem(SHARED_MEMORY))
        app = device.start_singing(room)
        if full_filesystem == "disk":
            faults.enter_context(fill_filesystem(device.disk))
        frame_count = sing_offline_until_killed(device, room, app)
    check_upload_completes_take(device, room, frame_count)


def test_kill_with_a_hung_disk_loses_nothing(device, room):
    app = device.start_singing(room)
    device.set_disk_fault("hung_writes")
    frame_count = sing_offline_until_killed(device, room, app)
    device.set_disk_fault("hung_writes", False)
    check_upload_completes_take(device, room, frame_count)


def test_kill_and_orderly_reboot_lose_nothing(device, room):
    frame_count = device.fill_spool(room, is_killed=True)
    device.reboot()
    check_upload_completes_take(device, room, frame_count)


def test_kill_with_a_hung_disk_and_a_reboot_reports_an_unknown_end(device, room):
    app = device.start_singing(room)
    device.set_disk_fault("hung_writes")
    frame_count = sing_offline_until_killed(device, room, app)
    device.reboot()
    device.set_disk_fault("hung_writes", False)
    check_upload_reports_unknown_end(device, room, frame_count)


@pytest.mark.parametrize("disk_fault", ["no_space", "no_inodes", "hung"])
def test_kill_without_any_usable_filesystem_reports_an_unknown_end(device, room, disk_fault):
    app = device.start_singing(room)
    with contextlib.ExitStack() as faults:
        faults.enter_context(fill_filesystem(SHARED_MEMORY, disk_fault == "no_inodes"))
        if disk_fault == "hung":
            device.set_disk_fault("hung_writes")
            faults.callback(device.set_disk_fault, "hung_writes", False)
        else:
            faults.enter_context(fill_filesystem(device.disk, disk_fault == "no_inodes"))
        frame_count = sing_offline_until_killed(device, room, app)
    check_upload_reports_unknown_end(device, room, frame_count)


def test_spool_on_a_full_disk_is_uploaded(device, room):
    frame_count = device.fill_spool(room)
    with fill_filesystem(device.disk, exhausts_inodes=True):
        check_upload_completes_take(device, room, frame_count)


def test_files_that_cannot_be_removed_cause_no_false_loss(device, room):
    app = device.start_singing(room)
    device.set_disk_fault("failed_syncs")
    device.set_disk_fault("failed_removals")
    app.wait_for_frames("saved", FRAME_RATE)
    room.send_command("stop")
    app.leave_room()
    app.send_request("destroy")
    room.wait_for_take(is_complete=True)
    assert device.list_spool_files()
    assert {device.upload_spool()["result"] for _ in range(2)} <= {"OK", "UNAVAILABLE"}
    device.set_disk_fault("failed_syncs", False)
    device.set_disk_fault("failed_removals", False)
    assert device.upload_spool()["result"] == "OK"


def test_damage_to_the_end_of_the_log_is_reported(device, room):
    frame_count = device.fill_spool(room)
    path = list_frame_files(device)[-1]
    content = path.read_bytes()
    path.write_bytes(content[:len(content) // 2].ljust(len(content), b"\0"))
    assert device.upload_spool()["result"] in ("DATA_LOSS", "UNKNOWN_OUTCOME")
    take = room.wait_for_take()
    assert count_frames(take) < frame_count
    assert not take["is_complete"]


@pytest.mark.parametrize("failed_call", ["openat", "getdents64"])
def test_upload_command_fails_on_a_read_error_and_the_next_one_completes(
        sandbox, device, room, failed_call):
    frame_count = device.fill_spool(room)
    path = list_frame_files(device)[-1]
    strace = make_strace_command(
        failed_call, "error=EIO", [path if failed_call == "openat" else path.parent])
    command = "cuckoo", "upload", "--spool-dir", device.spool_directory, "--timeout-s"
    assert sandbox.run_command(*strace, *command, 5).exit_status == 1
    sandbox.check_command(*command, 60)
    assert count_frames(room.wait_for_take(is_complete=True)) == frame_count


def test_client_that_follows_a_short_upload_sends_the_rest_of_the_spool(cluster, device, room):
    frame_count = device.fill_spool(room)
    device.set_disk_fault("slow_syncs")
    app = device.start_app(cluster.create_room().create_ticket("ann"))
    app.upload_spool(timeout_ms=150)
    app.join_room()
    assert count_frames(room.wait_for_take(is_complete=True)) == frame_count
