"""Stores on failing or damaged disks, and what they report."""

import base64
import contextlib
import os
import re
import shutil
import signal

import pytest

from support.api import FRAME_RATE, NO_RESPONSE, UploadingSinger, count_frames
from support.cluster import UNUSED_PORT
from support.polling import poll_until, wait_until


def flip_bit(path, offset):
    with path.open("r+b") as file:
        file.seek(offset)
        value = file.read(1)[0]
        file.seek(offset)
        file.write(bytes([value ^ 1]))


def get_index_log_sizes(cluster, node_id):
    paths = cluster.get_data_directory(node_id).rglob("index/*.log")
    return {path: path.stat().st_size for path in paths}


def restart_with_corrupt_index(cluster, node_id):
    """Returns once the store has moved its files to a directory damaged-*."""
    cluster.stop_node(node_id)
    for path in cluster.get_data_directory(node_id).glob("takes-*/index/MANIFEST-*"):
        flip_bit(path, 20)
    cluster.start_node(node_id)
    wait_until(lambda: "damaged-" in cluster.nodes[node_id].log_path.read_text(), "the quarantine")


def is_erasure_complete(cluster, user_id):
    return cluster.api.call("DELETE", f"/v1/users/{user_id}")["is_complete"]


def test_new_data_directory_is_synced_in_its_parent(sandbox, new_cluster):
    parent, trace_path = sandbox.directory / "disk", sandbox.directory / "syncs.txt"
    parent.mkdir()
    new_cluster.settings["store-0"]["data_dir"] = "disk/data"
    new_cluster.wrappers["store-0"] = [
        "strace", "-f", "--seccomp-bpf", "-y", "-e", "trace=fsync", "-o", trace_path]
    new_cluster.start()
    assert re.search(rf"fsync\(\d+<{parent}>", trace_path.read_text())


def test_restarted_store_is_not_ready_before_it_has_registered(cluster):
    cluster.settings["store-0"]["etcd_endpoints"] = [f"http://127.0.0.1:{UNUSED_PORT}"]
    cluster.restart_node("store-0", signal.SIGTERM)
    wait_until(lambda: cluster.get_readiness_status("store-0") != NO_RESPONSE, "the store's start")

    def is_shown_as_down():
        assert cluster.get_readiness_status("store-0") == 503
        return cluster.get_node_states().get("store-0", "up") != "up"

    wait_until(is_shown_as_down, "the status to show the store's state")


def test_store_with_failing_writes_is_not_shown_as_drained(new_cluster):
    lost_timeout_s = 20
    new_cluster.settings["store"]["lost_timeout_s"] = lost_timeout_s
    cluster = new_cluster.start()
    room = cluster.create_room()
    room.record_take()
    # prlimit needs the group id of its target, which follows from the process name.
    command = ["prlimit", "--fsize=0:", "--pid", cluster.nodes["store-2"].pid]
    assert cluster.sandbox.start_process("store-2", command).wait() == 0
    room.record_take()
    assert not poll_until(
        lambda: cluster.get_node_states().get("store-2") == "drained", 2 * lost_timeout_s, 1)


def test_seal_waits_for_the_intact_copy_after_a_corrupt_index_log(new_cluster):
    new_cluster.settings["mixer"]["extra_silence_timeout_s"] = 900
    cluster = new_cluster.start()
    room = cluster.create_room()
    singer = UploadingSinger(room, "ann")
    room.start_take()
    singer.upload_frames(FRAME_RATE)

    # Only store-0 and store-1 get these frames, and store-0's index then loses them.
    cluster.stop_node("store-2")
    earlier_sizes = get_index_log_sizes(cluster, "store-0")
    for _ in range(4):
        singer.upload_frames(FRAME_RATE)
    singer.leave_room()
    cluster.stop_node("store-0")
    sizes = get_index_log_sizes(cluster, "store-0")
    path = max(sizes, key=lambda path: sizes[path] - earlier_sizes.get(path, 0))
    flip_bit(path, earlier_sizes.get(path, 0) + 20)

    cluster.pause_node("store-1")
    cluster.start_node("store-0")
    cluster.start_node("store-2")
    room.send_command("stop")
    take_path = f"/v1/takes/{room.take_id}"
    poll_until(lambda: cluster.api.send_request("GET", f"{take_path}/frames").status == 200, 10)
    cluster.resume_node("store-1")

    def is_take_readable():
        # Its report can show that store-0 has lost writes, and store-2 has restarted.
        cluster.accept_loss("store-0")
        return cluster.api.send_request("GET", f"{take_path}/frames").status == 200

    wait_until(is_take_readable, "the take's frames")
    assert count_frames(room.wait_for_take()) == singer.frame_count


def test_quarantined_files_are_deleted_although_an_earlier_take_lost_chunks(cluster, room):
    singer = UploadingSinger(room, "ann")
    room.start_take()
    singer.upload_frames(3 * FRAME_RATE)
    singer.leave_room()
    store_ids = cluster.list_nodes("store")
    for node_id in store_ids:
        cluster.stop_node(node_id)
    for node_id in store_ids:
        for path in cluster.get_data_directory(node_id).rglob("*.segment"):
            os.truncate(path, 4096)
        cluster.start_node(node_id)
    room.send_command("stop")
    room.wait_for_take()
    cluster.wait_for_nodes()

    restart_with_corrupt_index(cluster, "store-2")
    cluster.wait_for_nodes()
    assert poll_until(lambda: is_erasure_complete(cluster, "bob"), 40)
    assert not list(cluster.get_data_directory("store-2").glob("damaged-*"))


@pytest.mark.parametrize("is_peer_down", [False, True], ids=["peers_run", "peer_restarts"])
def test_erasure_is_complete_only_without_quarantined_audio(cluster, room, is_peer_down):
    room.record_take("ann")
    frames = cluster.api.call("GET", f"/v1/takes/{room.take_id}/frames")["frames"]
    payload = base64.b64decode(frames[0]["payload"])

    def has_audio_on_disk():
        paths = cluster.sandbox.directory.glob("store-*/**/*.segment")
        with contextlib.suppress(FileNotFoundError):
            return any(payload in path.read_bytes() for path in paths)
        return True

    assert poll_until(has_audio_on_disk)
    if is_peer_down:
        cluster.stop_node("store-1")
    restart_with_corrupt_index(cluster, "store-0")
    if is_peer_down:
        cluster.start_node("store-1")
        cluster.accept_losses(["store-0"])
    cluster.wait_for_nodes()
    if is_peer_down:
        # The peer cannot prove that its disk is current, so only an operator deletes the files.
        assert poll_until(lambda: not is_erasure_complete(cluster, "ann"))
        (directory,) = cluster.get_data_directory("store-0").glob("damaged-*")
        shutil.rmtree(directory)
        (cluster.get_data_directory("store-0") / "retire-former-disks").touch()
        cluster.restart_node("store-0")
    assert poll_until(lambda: is_erasure_complete(cluster, "ann"), interval_s=1)
    assert poll_until(lambda: not has_audio_on_disk())


def is_restart_allowed(cluster, node_id):
    return cluster.sandbox.run_command("cuckoo", "node", "check-restart", node_id).exit_status == 0


def test_restart_is_refused_while_a_retired_store_is_still_a_replica(cluster):
    cluster.stop_node("store-2")
    wait_until(lambda: cluster.get_node_states().get("store-2") == "down", "the lease's expiry")
    for command in ("drain", "retire"):
        cluster.sandbox.check_command("cuckoo", "node", command, "store-2")
    assert not poll_until(lambda: is_restart_allowed(cluster, "store-0"), 3)
    assert "store-2" not in cluster.get_node_states()


def test_restart_is_allowed_beside_a_stopped_store_without_groups(new_cluster):
    cluster = new_cluster.start(store_count=4)
    cluster.sandbox.check_command("cuckoo", "node", "drain", "store-3")
    cluster.stop_node("store-3", signal.SIGTERM)
    wait_until(lambda: cluster.get_node_states().get("store-3") == "down", "the lease's expiry")
    wait_until(lambda: is_restart_allowed(cluster, "store-0"), "check-restart to pass")


def test_take_returns_from_quarantined_files(cluster, room):
    """Follows docs/runbooks/store-disk-damaged.md."""
    cluster.stop_node("store-2")
    room.record_take()
    cluster.stop_node("store-1")
    shutil.rmtree(cluster.get_data_directory("store-1"))
    restart_with_corrupt_index(cluster, "store-0")
    for node_id in ("store-1", "store-2"):
        cluster.start_node(node_id)
    cluster.accept_losses(["store-0", "store-1"])
    cluster.wait_for_nodes()
    take_path = f"/v1/takes/{room.take_id}"
    assert cluster.api.send_request("GET", f"{take_path}/frames").status != 200

    (directory,) = cluster.get_data_directory("store-0").glob("damaged-*")
    data_directory = cluster.get_data_directory("store-3")
    shutil.copytree(directory, data_directory / "takes-v1")
    for name in ("repair-index", "readmit-disk"):
        (data_directory / name).touch()
    cluster.start_node("store-3")
    wait_until(lambda: cluster.api.send_request("GET", f"{take_path}/frames").status == 200,
               "the take's frames")
    assert count_frames(cluster.api.call("GET", take_path)) == FRAME_RATE
