"""Commands whose terminal or disk fails exit with a documented status."""

import os

import pytest

from support.api import UploadingSinger
from support.polling import DEFAULT_TIMEOUT_S, wait_until
from support.sandbox import make_strace_command


def test_sing_exits_in_order_when_its_terminal_closes(sandbox, room):
    sandbox.check_command("ffmpeg", "-f", "lavfi", "-i", "sine=d=300", "voice.wav")
    terminal, descriptor = os.openpty()
    # The shell leads the session, so the first terminal that it opens becomes the controlling one.
    singer = sandbox.start_command(
        "sh", "-c", 'terminal=$1; shift; exec "$@" <>"$terminal" >&0 2>&0', "sh",
        os.ttyname(descriptor), "cuckoo", "sing", room.id, "--name", "ann", "--input", "voice.wav")
    wait_until(lambda: (room.find_member("ann") or {}).get("is_connected"), "ann to connect")
    room.start_take()
    room.wait_for_position(100)
    os.close(descriptor)
    os.close(terminal)
    assert singer.wait(DEFAULT_TIMEOUT_S) in (0, 1)


@pytest.mark.parametrize("directory_exists", [False, True], ids=["new_directory", "old_directory"])
def test_export_exits_with_1_after_a_failed_sync(sandbox, room, directory_exists):
    room.record_take()
    if directory_exists:
        (sandbox.directory / "export").mkdir()
    exit_status, output = sandbox.run_command(
        *make_strace_command("fsync", "error=EIO:when=1"),
        "cuckoo", "take", "export", room.take_id, "--output-dir", "export")
    assert exit_status == 1
    assert "Input/output error" in output


def test_export_leaves_no_stem_if_the_last_bytes_of_a_flac_file_do_not_fit(sandbox, room):
    # 213 frames nearly fill the last FLAC block, which is written when the file is closed.
    room.send_command("set_song", song={"frame_count": 213})
    singer = UploadingSinger(room, "ann")
    room.start_take()
    singer.upload_frames(213)
    singer.leave_room()
    room.wait_for_take()
    command = ["cuckoo", "take", "export", room.take_id, "--stem-format", "flac",
               "--mix-format", "opus", "--output-dir"]
    sandbox.check_command(*command, "whole")
    size_limit = (sandbox.directory / "whole/ann.flac").stat().st_size - 1000
    result = sandbox.run_command("prlimit", f"--fsize={size_limit}", *command, "truncated")
    assert result.exit_status == 1
    assert not (sandbox.directory / "truncated/ann.flac").exists()
