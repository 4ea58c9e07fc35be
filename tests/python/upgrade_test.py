"""Starts a real cluster on the stores' directories and the etcd snapshot of each release.

The snapshot still has that release's nodes, so the start follows the steps of docs/deployment.md,
"Upgrade to another protocol version": the new nodes wait until their registrations have expired.
"""

import io
import json
import os
import socket
import subprocess
import tarfile
import tempfile
import unittest
import wave
from pathlib import Path
from typing import Any

from local_cluster import Cluster, run_cluster, wait_until
from record_upgrade_fixture import run_etcdctl, upload_spool, wait_for_frames
from singing import join_room, run_clients

FIXTURE_DIRECTORY = Path(__file__).parent / "fixtures"
FRAME_SAMPLES = 960


def restore_etcd_snapshot(directory: Path) -> None:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        address = f"127.0.0.1:{listener.getsockname()[1]}"
    (directory / "etcd-peers.toml").write_text(f'peer_addresses = ["{address}"]\n')
    subprocess.run(["etcdctl", "snapshot", "restore", directory / "etcd.snapshot",
                    "--data-dir", directory / "etcd-0/data", "--name=etcd-0",
                    f"--initial-cluster=etcd-0=https://{address}",
                    f"--initial-advertise-peer-urls=https://{address}"], check=True)


def select_fields(actual: Any, expected: Any) -> Any:
    """Returns `actual` without the object fields that `expected` lacks."""
    if isinstance(actual, dict) and isinstance(expected, dict):
        return {name: select_fields(actual.get(name), value) for name, value in expected.items()}
    if isinstance(actual, list) and isinstance(expected, list) and len(actual) == len(expected):
        return list(map(select_fields, actual, expected))
    return actual


class UpgradeTest(unittest.TestCase):
    maxDiff = None

    def extract_fixture(self, version: str) -> tuple[Path, Any]:
        directory = Path(self.enterContext(tempfile.TemporaryDirectory()))
        with tarfile.open(FIXTURE_DIRECTORY / f"cluster-{version}.tar.xz") as archive:
            archive.extractall(directory)
        restore_etcd_snapshot(directory)
        return directory, json.loads((directory / "expected.json").read_text())

    def test_data_of_commit_3f11dee7_opens_whole(self) -> None:
        self.check_cluster_with_spool("3f11dee7")

    def test_data_of_commit_f00763d_opens_whole(self) -> None:
        self.check_cluster_with_spool("f00763d")

    def check_cluster_with_spool(self, version: str) -> None:
        directory, expected = self.extract_fixture(version)
        subprocess.run([os.environ["CUCKOO_PROGRAM"], "secrets", "generate",
                        "--output-dir", directory / "secrets"], check=True)
        (directory / "cluster-secret").replace(directory / "secrets/cluster-secret")
        retirement_file = directory / "store-0/data/retire-former-disks"
        retirement_file.touch()
        with run_cluster(directory) as cluster:
            upload_spool(cluster, expected["spooled_take_id"])
            self.check_finished_takes(cluster, expected)
            self.check_open_room(cluster, **expected["open_room"])
            frames = wait_for_frames(cluster, expected["spooled_take_id"])
            first_revision = cluster.call_api("list_frames", revision=1,
                                              take_id=expected["takes"][0]["take_id"])
            for name, body in (("spooled_frames", frames), ("first_revision", first_revision)):
                self.assertEqual(select_fields(body, expected[name]), expected[name])
            spooled_take = cluster.call_api("get_take", take_id=expected["spooled_take_id"])
            self.assertTrue(spooled_take["is_complete"])
            former_keys = run_etcdctl(cluster, "get", "--prefix", "--keys-only", "/cuckoo/v1/")
            self.assertEqual(former_keys, "")
            self.assertTrue(cluster.call_api("erase_user", user_id="unknown")["is_complete"])
            self.assertFalse(retirement_file.exists())

    def test_data_of_version_0_1_0_opens_whole(self) -> None:
        directory, expected = self.extract_fixture("0.1.0")
        with run_cluster(directory) as cluster:
            self.check_finished_takes(cluster, expected)
            self.check_open_room(cluster, **expected["open_room"])
            # The file retire-former-disks is missing.
            self.assertFalse(cluster.call_api("erase_user", user_id="unknown")["is_complete"])

    def check_finished_takes(self, cluster: Cluster, expected: Any) -> None:
        take_ids = [take["take_id"] for take in expected["takes"]]
        for name, operation_id in (("takes", "get_take"), ("frames", "list_frames")):
            bodies = [cluster.call_api(operation_id, take_id=take_id) for take_id in take_ids]
            self.assertEqual(select_fields(bodies, expected[name]), expected[name])
        listed_takes = cluster.call_api("list_user_takes", user_id="ana")["takes"]
        self.assertEqual([take["take_id"] for take in listed_takes], take_ids[::-1])
        self.assertEqual(cluster.call_api("list_user_takes", user_id="erased")["takes"], [])
        response = cluster.call_operation("get_take", take_id=expected["deleted_take_id"])
        self.assertEqual(response.status, 404)

    def check_open_room(self, cluster: Cluster, room_id: str, take_id: str,
                        saved_frame_counts: dict[str, int]) -> None:
        wait_until(lambda: cluster.call_operation("get_room", room_id=room_id).status == 200)
        members = cluster.call_api("get_room", room_id=room_id)["members"]
        self.assertEqual([member["user_id"] for member in members], list(saved_frame_counts))
        # Once the fixture is 4 hours old, the room's own stop at the position limit can come first.
        wait_until(lambda: cluster.call_operation("send_command", {"kind": "stop"},
                                                  room_id=room_id).status in (200, 409))
        self.assertEqual(cluster.call_api("get_room", room_id=room_id)["playback"], "stopped")
        wait_until(lambda: cluster.call_api("get_take", take_id=take_id)["state"] == "finished")
        stems = cluster.call_api("get_take", take_id=take_id)["stems"]
        frame_counts = {stem["member_id"]: stem["frame_count"] for stem in stems}
        for member in members:
            self.assertGreaterEqual(frame_counts[member["id"]],
                                    saved_frame_counts[member["user_id"]])
        self.check_downloads(cluster, take_id)

        singer = join_room(cluster, room_id, "dev")
        with run_clients(singer):
            singer.send_command("play")
            wait_until(lambda: singer.saved_end > 0)

    def check_downloads(self, cluster: Cluster, take_id: str) -> None:
        """The files end with the last saved frame, whatever the fixture's age."""
        stems = cluster.call_api("get_take", take_id=take_id)["stems"]
        end_index = max(run["first_frame_index"] + run["frame_count"]
                        for stem in stems for run in stem["ranges"])
        files = [cluster.call_api("get_stem", take_id=take_id, member_id=stem["member_id"])
                 for stem in stems]
        for content in (*files, cluster.call_api("get_mix", take_id=take_id)):
            with wave.open(io.BytesIO(content)) as audio:
                self.assertEqual(audio.getnframes(), end_index * FRAME_SAMPLES)
                self.assertTrue(any(audio.readframes(audio.getnframes())))


if __name__ == "__main__":
    unittest.main()
