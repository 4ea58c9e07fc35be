"""Runs cuckoo-harness as users do. Real runs get only the checks that ignore timing."""

import json
import os
import subprocess
import tempfile
import time
import unittest
import wave
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from local_cluster import start_cluster

ROOT = Path(__file__).resolve().parents[2]
WORKLOAD = """
name = "small"
seed = 1
duration_s = 6
cluster = { thread_seat_limit = 30 }
[links.home]
delay_ms = 10
jitter_ms = 1
[[rooms]]
count = 2
singers = { 2 = 1 }
links = { home = 1 }
audio_fraction = 0
"""
MIXER_KILL = "{at_s = 4, action = 'kill', target = 'mixer:busiest'}"


class HarnessTest(unittest.TestCase):
    def setUp(self) -> None:
        self.directory = Path(self.enterContext(tempfile.TemporaryDirectory()))
        (self.directory / "workload.toml").write_text(WORKLOAD)

    def run_harness(self, *arguments: str) -> subprocess.CompletedProcess[str]:
        result = subprocess.run([os.environ["CUCKOO_PROGRAM"] + "-harness", *arguments],
                                cwd=self.directory, capture_output=True, text=True, timeout=180)
        print(result.stdout, result.stderr)
        return result

    def run_workload(self, *options: str,
                     output_directory: str = "output") -> subprocess.CompletedProcess[str]:
        return self.run_harness("run", "workload.toml", "--output-dir", output_directory, *options)

    def rehearse_hosts(self, programs: Path, host_count: int, *options: str) -> None:
        script = ROOT / "scripts/rehearse-hosts"
        subprocess.run([str(script), str(programs), str(host_count), "hosts", "workload.toml",
                        "--set", "cluster.coordinators=1", *options],
                       cwd=self.directory, timeout=180)

    def read_report(self) -> Any:
        return json.loads((self.directory / "output/report.json").read_text())

    def assert_takes_are_intact(self) -> None:
        report = self.read_report()
        self.assertEqual((report["mode"], report["rooms_admitted"]), ("real", 2))
        for name in ("monotonic", "exactly_once"):
            self.assertGreater(report["checks"][name]["cases"], 100, name)
            self.assertEqual(report["checks"][name]["violations"], 0, name)
        self.assertEqual(report["checks"]["saved_durable"]["violations"], 0)

    def test_exit_status_is_the_same_when_checked_again(self) -> None:
        unfired_fault = MIXER_KILL.replace("at_s = 4", "at_s = 0")
        for override, status in (("seed=2", 0), ("expect.max_mix_lag_p99_ms=5", 1),
                                 (f"faults=[{unfired_fault}]", 3)):
            self.assertEqual(self.run_workload("--simulate", "--set", override).returncode, status)
            self.assertEqual(self.run_harness("check", "output").returncode, status)

    def test_bad_input_is_named(self) -> None:
        for result, cause in ((self.run_workload("--set", "cluster.mixer=4"), "cluster.mixer "),
                              (self.run_workload("--shard-index", "1"), "--shard-index"),
                              (self.run_harness("check", "absent"), "absent")):
            self.assertEqual(result.returncode, 2)
            self.assertIn(cause, result.stderr)

    def test_capacity_fills_the_cluster(self) -> None:
        result = self.run_harness("capacity", "workload.toml", "--simulate", "--output-dir=output")
        self.assertEqual(result.returncode, 0, result.stdout)
        self.assertGreaterEqual(self.read_report()["peak_singers"], 0.9 * 60)

    def test_real_run_survives_a_crash_and_leaves_a_take(self) -> None:
        self.run_workload("--set", f"faults=[{MIXER_KILL}]", "--set", "playback_fraction=1")
        self.assert_takes_are_intact()
        self.assertGreater(self.read_report()["cpu_seconds"]["mixer"], 0)
        with wave.open(str(self.directory / "output/take.wav")) as take:
            self.assertGreater(take.getnframes(), 48_000)

    @unittest.skipUnless(os.geteuid() == 0, "creates network namespaces")
    def test_real_run_on_xdp_survives_a_crash_and_a_restart(self) -> None:
        fault = MIXER_KILL.replace("at_s = 4", "at_s = 3, duration_s = 1")
        self.run_workload("--set", f"faults=[{fault}]", "--set", "cluster.packet_io=xdp")
        self.assert_takes_are_intact()
        report = self.read_report()
        self.assertGreater(report["checks"]["failover_gap"]["cases"], 0)
        self.assertEqual(report["node_crashes"], [])

    def test_shards_merge_into_one_run(self) -> None:
        with start_cluster() as cluster, ThreadPoolExecutor() as executor:
            options = ("--config", str(cluster.directory / "client.toml"), "--shard-count", "2",
                       "--start-at", str(time.time() + 8))
            for index in "01":
                executor.submit(self.run_workload, *options, "--shard-index", index,
                                output_directory=index)
        self.run_harness("check", "0", "1", "--output-dir", "output")
        self.assert_takes_are_intact()
        self.assertIn("only 1 of 2 shards", self.run_harness("check", "0").stdout)

    def test_hosts_drive_their_own_mixers_rooms_through_a_crash(self) -> None:
        self.rehearse_hosts(Path(os.environ["CUCKOO_PROGRAM"]).parent, 3,
                            "--set", "cluster.mixers=4", "--set", f"faults=[{MIXER_KILL}]")
        (self.directory / "hosts/merged").rename(self.directory / "output")
        self.assert_takes_are_intact()
        self.assertGreater(self.read_report()["checks"]["failover_gap"]["cases"], 0)
        for index, own_mixers in enumerate([(), ("mixer-0", "mixer-2"), ("mixer-1", "mixer-3")]):
            dump = self.run_harness("dump", f"hosts/shard-{index}").stdout
            records = [json.loads(line) for line in dump.splitlines()]
            for room in (record for record in records if record["type"] == "room"):
                placement = next(record for record in records if record["type"] == "placements"
                                 and record["room"] == room["room"])
                self.assertIn(dict(room["mixer_nodes"])[placement["mixer_ids"][0]], own_mixers)
        tables = subprocess.check_output([ROOT / "benchmarks/timeline/summarize.py", "hosts"],
                                         cwd=self.directory, text=True)
        for row in ("| sealed |", "| gap at kill mixer", "| store rpc_served AppendRequest |"):
            self.assertIn(row, tables)

    def test_taps_cover_a_room_that_is_never_closed(self) -> None:
        # The room moves to another host's mixer, and then loses the only coordinator.
        coordinator_kill = "{at_s = 5.5, action = 'kill', target = 'coordinator:0'}"
        self.rehearse_hosts(Path(os.environ["CUCKOO_PROGRAM"]).parent, 4,
                            "--set", "rooms[0].count=1", "--set", "sealing_period_s=1",
                            "--set", f"faults=[{MIXER_KILL}, {coordinator_kill}]")
        (self.directory / "hosts/merged").rename(self.directory / "output")
        self.assertGreater(self.read_report()["checks"]["failover_gap"]["cases"], 0)
        self.assertNotIn("no tap file has", json.dumps(self.read_report()))

    def test_a_host_that_cannot_start_stops_the_others(self) -> None:
        programs = Path(os.environ["CUCKOO_PROGRAM"]).parent
        # Without a PATH, the first host finds no etcd.
        wrapper = self.directory / "cuckoo-harness"
        wrapper.write_text(f'#!/bin/sh\nPATH=/absent exec {programs}/cuckoo-harness "$@"\n')
        wrapper.chmod(0o755)
        (self.directory / "cuckoo").symlink_to(programs / "cuckoo")
        self.rehearse_hosts(self.directory, 2)
        self.assertRegex((self.directory / "hosts/host-1.log").read_text(), "shard 0: .*etcd")

    def test_hosts_refuse_what_they_cannot_run(self) -> None:
        hosts = ("--secrets-dir", ".", "--hosts", "127.0.0.1,127.0.0.2")
        partition = "faults=[{at_s=1, action='partition', target='mixer:0', from=['clients']}]"
        for options, cause in (((), "more hosts"),
                               (("--set", "cluster.coordinators=1", "--set", partition),
                                "cannot inject partition")):
            result = self.run_workload(*hosts, *options)
            self.assertEqual(result.returncode, 2)
            self.assertIn(cause, result.stderr)

    def test_added_faults_are_checked(self) -> None:
        self.run_workload("--simulate")
        self.assertEqual(self.read_report()["checks"]["store_isolation"]["cases"], 0)
        self.run_harness("add-faults", "output", "workload.toml", "--set",
                         "faults=[{at_s = 5, action = 'slow_disk', target = 'store:all'}]")
        self.assertGreater(self.read_report()["checks"]["store_isolation"]["cases"], 0)

    def test_added_leaderless_periods_are_recorded(self) -> None:
        self.run_workload("--simulate")
        command = ("add-faults", "output", "workload.toml", "--leaderless")
        self.assertEqual(self.run_harness(*command, "3", "2").returncode, 2)
        self.run_harness(*command, "2", "3.5")
        records = map(json.loads, self.run_harness("dump", "output").stdout.splitlines())
        self.assertEqual([(record["start"], record["end"]) for record in records
                          if record["type"] == "leaderless_intervals"], [(2000, 3500)])

    def test_time_series_covers_every_delivery(self) -> None:
        self.run_workload("--simulate")
        report = self.read_report()
        self.assertEqual(sum(period["frames"] for period in report["time_series"]),
                         report["checks"]["lag"]["cases"])


if __name__ == "__main__":
    unittest.main(buffer=True)
