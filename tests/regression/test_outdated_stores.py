"""A store that lacks acknowledged writes changes no answer, and an intact one keeps answering."""

import shutil
import time

import pytest

from support.api import FRAME_RATE, TRANSIENT_STATUSES, count_frames
from support.polling import poll_until, wait_until

# Longer than absent_timeout_s, after which the stores change the placement map.
OBSERVATION_S = 25


def back_up_store(cluster, node_id):
    """Copies the data directory as a filesystem snapshot does."""
    cluster.pause_node(node_id)
    shutil.copytree(cluster.get_data_directory(node_id), cluster.sandbox.directory / "backup")
    cluster.resume_node(node_id)


def restore_store(cluster, node_id):
    cluster.stop_node(node_id)
    data_directory = cluster.get_data_directory(node_id)
    shutil.rmtree(data_directory)
    shutil.copytree(cluster.sandbox.directory / "backup", data_directory)
    cluster.start_node(node_id)


def replace_disk(cluster, node_id):
    cluster.stop_node(node_id)
    shutil.rmtree(cluster.get_data_directory(node_id))
    cluster.start_node(node_id)
    cluster.wait_for_nodes()


class TakeChanges:
    """Three takes: one is recorded, one is deleted, and one has its singer erased, in apply()."""

    def __init__(self, cluster):
        self.api = cluster.api
        self.new_room, deleted_room, erased_room = (cluster.create_room() for _ in range(3))
        self.deleted_path = f"/v1/takes/{deleted_room.record_take('ann')['take_id']}"
        self.erased_path = f"/v1/takes/{erased_room.record_take('erased-user')['take_id']}"

    def apply(self):
        self.new_path = f"/v1/takes/{self.new_room.record_take('bob')['take_id']}"
        self.api.get_final_response("DELETE", self.deleted_path)
        assert self.api.get_final_response("GET", self.deleted_path).status == 404
        self.api.call("DELETE", "/v1/users/erased-user")

    def check_reads(self):
        """Fails on a wrong answer. Returns whether every read got an answer."""
        new, deleted, erased = responses = [
            self.api.send_request("GET", path)
            for path in (self.new_path, self.deleted_path, self.erased_path)]
        assert new.status in TRANSIENT_STATUSES or (
            new.status == 200 and count_frames(new.body) == FRAME_RATE), new
        assert deleted.status in (404, *TRANSIENT_STATUSES), deleted
        assert "erased-user" not in str(erased.body)
        return all(response.status not in TRANSIENT_STATUSES for response in responses)

    def check_reads_until_store_returns(self, cluster, node_id):
        poll_until(self.check_reads, OBSERVATION_S, 0.5)
        cluster.start_node(node_id)

        def are_takes_readable():
            # Its peers have restarted, so no two of them can verify the older disk.
            cluster.accept_loss("store-2")
            return self.check_reads()

        wait_until(are_takes_readable, "the takes to be readable", interval_s=0.5)


@pytest.mark.parametrize("backup", ["own", "rebuilt_peer"])
def test_restored_backup_hides_no_write(cluster, backup):
    source_id = "store-1" if backup == "rebuilt_peer" else "store-2"
    if backup == "rebuilt_peer":
        replace_disk(cluster, source_id)
    changes = TakeChanges(cluster)
    back_up_store(cluster, source_id)
    cluster.stop_node("store-1")
    changes.apply()
    cluster.stop_node("store-0")
    restore_store(cluster, "store-2")
    cluster.start_node("store-1")
    changes.check_reads_until_store_returns(cluster, "store-0")


@pytest.mark.parametrize("was_rebuilt", [False, True], ids=["first_disk", "rebuilt_disk"])
def test_frozen_store_that_was_replaced_hides_no_write_when_it_resumes(cluster, was_rebuilt):
    if was_rebuilt:
        replace_disk(cluster, "store-2")
    changes = TakeChanges(cluster)
    cluster.pause_node("store-2")
    wait_until(lambda: cluster.get_node_states().get("store-2") == "down", "the lease's expiry")
    cluster.settings["store-3"] = {"id": "store-2", "rack": "rack-2"}
    cluster.start_node("store-3")
    wait_until(lambda: cluster.get_node_states().get("store-2") == "up", "the replacement")
    cluster.stop_node("store-1")
    changes.apply()
    cluster.stop_node("store-0")
    cluster.stop_node("store-3")
    cluster.resume_node("store-2")
    cluster.start_node("store-1")
    poll_until(changes.check_reads, OBSERVATION_S, 0.5)
    cluster.restart_node("store-2")
    changes.check_reads_until_store_returns(cluster, "store-0")


def test_backups_with_accept_data_loss_accept_no_later_loss(cluster):
    store_ids = cluster.list_nodes("store")
    changes = TakeChanges(cluster)
    for node_id in store_ids:
        cluster.stop_node(node_id)
        (cluster.get_data_directory(node_id) / "accept-data-loss").touch()
        shutil.copytree(cluster.get_data_directory(node_id),
                        cluster.sandbox.directory / f"backup-{node_id}")
    for node_id in store_ids:
        cluster.start_node(node_id)
    cluster.wait_for_nodes()
    changes.apply()
    for node_id in store_ids:
        cluster.stop_node(node_id)
        data_directory = cluster.get_data_directory(node_id)
        shutil.rmtree(data_directory)
        (cluster.sandbox.directory / f"backup-{node_id}").rename(data_directory)
    for node_id in store_ids:
        cluster.start_node(node_id)

    def do_all_stores_wait():
        assert not changes.check_reads()
        return all((cluster.get_data_directory(node_id) / "loss-id").exists()
                   for node_id in store_ids)

    wait_until(do_all_stores_wait, "the loss ids")
    cluster.accept_losses(store_ids)
    cluster.wait_for_nodes()
    assert cluster.api.get_final_response("GET", changes.new_path).status == 404


def test_retirement_file_is_deleted_by_a_later_loss(cluster):
    retirement_path = cluster.get_data_directory("store-0") / "retire-former-disks"
    retirement_path.touch()
    for node_id in ("store-1", "store-2"):
        cluster.stop_node(node_id)
        shutil.rmtree(cluster.get_data_directory(node_id))
    for node_id in ("store-1", "store-2"):
        cluster.start_node(node_id)
    cluster.accept_losses(["store-1", "store-2"])
    cluster.wait_for_nodes()
    assert not retirement_path.exists()


def test_mixer_that_slept_through_a_rebuild_does_not_discredit_the_rebuilt_store(cluster, room):
    room.record_take()
    mixer_id = room.get_state()["primary"]
    cluster.pause_node(mixer_id)
    frozen_mixer = cluster.nodes.pop(mixer_id)
    replace_disk(cluster, "store-0")
    cluster.restart_node("store-0")
    cluster.wait_for_nodes()
    cluster.stop_node("store-2")
    cluster.nodes[mixer_id] = frozen_mixer
    cluster.resume_node(mixer_id)
    cluster.wait_for_nodes()
    assert count_frames(cluster.create_room().record_take()) == FRAME_RATE
    assert count_frames(room.wait_for_take()) == FRAME_RATE


def test_store_answers_after_a_stall_without_etcd_mixers_and_one_peer(cluster, room):
    room.record_take()
    path = f"/v1/takes/{room.take_id}/frames"
    for node_id in ["etcd-0", "store-2", *cluster.list_nodes("mixer")]:
        cluster.stop_node(node_id)
    cluster.pause_node("store-0")
    time.sleep(3)  # The fault's duration.
    cluster.resume_node("store-0")
    assert len(cluster.api.call("GET", path)["frames"]) == FRAME_RATE
