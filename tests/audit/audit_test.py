"""Shows that a simulated run passes the audit, and that each check catches a mutated record."""

import gc
import os
import pickle
import subprocess
import tempfile
import unittest
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np

from audio_checks import FRAME_SAMPLES, Samples, check_absence, check_presence, generate_source
from audit import HISTORY_CHECKS, LONG_RUN_CHECKS
from history import (COMMAND_PAUSE, COMMAND_SEEK, END_FAILED, ERROR_CONFLICT, ERROR_RATE_LIMITED,
                     CpuProbe, Hole, Record, Run, Take, read_history)
from live_checks import get_due_time
from results import Results
from room_index import RoomIndex
from run_checks import check_rooms, check_usage, check_whole_run

Mutation = Callable[[Run], object]

FAULT_WORKLOAD = """
duration_s = 24
rooms = [{ count = 3, singers = { 2 = 1 }, listeners = 1, links = { home = 1 }, \
audio_fraction = 1, commands_per_minute = { seek = 15 } }]
faults = [{ at_s = 8, action = "kill", target = "mixer:busiest" },
          { at_s = 17, action = "wipe", target = "store:1", duration_s = 4 }]
"""
OUTAGE_WORKLOAD = """
duration_s = 20
rooms = [{ count = 1, singers = { 2 = 1 }, links = { home = 1 }, audio_fraction = 0 }]
client_events = [{ at_s = 6, action = "outage", duration_s = 6 }]
"""
LATE_UPLOAD_WORKLOAD = """
duration_s = 10
rooms = [{ count = 1, singers = { 2 = 1 }, links = { home = 1 }, audio_fraction = 0 }]
client_events = [{ at_s = 6, action = "outage", duration_s = 40 }]
"""
DRIFT_WORKLOAD = """
duration_s = 245
rooms = [{ count = 1, singers = { 2 = 1 }, links = { home = 1 }, skew_ppm = [-100, 100], \
audio_fraction = 0 }]
"""
COMMON_KEYS = """
name = "audit"
seed = 977
links.home = { delay_ms = 15, jitter_ms = 1, loss_percent = 0.5 }
"""


def simulate_workload(text: str) -> bytes:
    """Returns the pickled run, so that each mutation can load a copy."""
    harness_program = Path(os.environ["CUCKOO_PROGRAM"]).with_name("cuckoo-harness")
    with tempfile.TemporaryDirectory() as directory:
        Path(directory, "workload.toml").write_text(COMMON_KEYS + text)
        subprocess.run([harness_program, "run", "workload.toml", "--simulate", "--output-dir", "."],
                       cwd=directory, stdout=subprocess.DEVNULL)
        content = Path(directory, "history.bin").read_bytes()
    return pickle.dumps(read_history(harness_program, content))


def check_run(run: Run) -> Results:
    check_whole_run(run, results := check_rooms(run))
    return results


def edit_rows(table: str, start_s: float, end_s: float, **edits: Callable[[Any], Any]) -> Mutation:
    """Maps the named fields of all clients' rows in a period. Without edits, deletes the rows."""
    def mutate_run(run: Run) -> None:
        for client in (client for room in run.rooms for client in room.clients):
            rows = []
            for row in getattr(client, table):
                time = row.departure_time if table == "mixes" else row.time
                if not start_s <= time / 1000 < end_s:
                    rows.append(row)
                elif edits:
                    rows.append(row._replace(**{name: edit(getattr(row, name))
                                                for name, edit in edits.items()}))
            setattr(client, table, rows)
    return mutate_run


def delay_mixes(run: Run, lateness_ms: float = 5.1, stall_ms: float = 0) -> None:
    """Delays five mixes past their deadlines, at which the mixer's CPU stalls for `stall_ms`."""
    index = RoomIndex(run, run.rooms[0])
    client = run.rooms[0].clients[0]
    client.mixes = mixes = [mix for mix in client.mixes if not mix.is_repair]
    mixer_id = mixes[0].mixer_id
    probe = CpuProbe({"node_id": index.mixer_nodes[mixer_id], "priority": 10, "mixer_priority": 1,
                      "media_port": dict(run.rooms[0].header["mixer_ports"])[mixer_id],
                      "steal_time": 5 * stall_ms})
    run.cpu_probes.append(probe)
    for mix_index in range(100, 150, 10):
        mix = mixes[mix_index]
        due_time = get_due_time(index, mixer_id, mix.tick, mixes[mix_index - 1].next_deadline)
        edit_item(mixes, mix_index, departure_time=due_time + lateness_ms)
        probe.stalls.append({"start": due_time, "end": due_time + stall_ms})


def delay_every_packet(run: Run) -> None:
    """A mixer that sends 6 ms after stamping looks like a room clock that is 6 ms behind."""
    edit_rows("mixes", 0, 30, departure_time=lambda time: time + 6)(run)
    for room in run.rooms:
        for sample in room.clock_samples:
            sample["departure_time"] += 6
        for entry in room.header["network_round_trips_us"]:
            entry[1] += 6000


def add_rejection(run: Run, kind: int, error_code: int) -> None:
    run.rooms[0].commands.append({"id": 1, "kind": kind, "sequence": 0, "request": {
        "interval": {"start": 5000, "end": 5050}, "error_code": error_code}})


def add_older_revision(run: Run, newest_until_ms: float) -> Take:
    take = run.rooms[0].takes[0]
    take.newest_revisions.insert(0, {"request": {"start": newest_until_ms}, "revision": 0})
    take.older_revisions.append(Take({"content": {"revision": 0}}, take.frames.copy()))
    return take.older_revisions[-1]


def edit_item(rows: list[Any], row_index: int, **values: Any) -> None:
    rows[row_index] = rows[row_index]._replace(**values)


def find_last_seek(run: Run) -> Record:
    return [command for command in run.rooms[0].commands if command["kind"] == COMMAND_SEEK][-1]


def shift_stamp(frame_count: int) -> Callable[[Any], Any]:
    return lambda stamp: stamp._replace(frame=stamp.frame + frame_count)


MUTATIONS: dict[str, list[Mutation]] = {
    "alignment": [
        lambda run: edit_item(run.rooms[0].clients[0].speaker_markers, -9, offset=-11),
        lambda run: edit_item(run.rooms[0].clients[0].speaker_markers, -9, is_found=False)],
    "mix_complete": [edit_rows("mixes", 5, 5.1, mixed_seats=lambda _: 0)],
    "mix_position": [edit_rows("mixes", 5, 5.1, stamp=shift_stamp(1)),
                     lambda run: max((client.uplinks for client in run.rooms[0].clients),
                                     key=len).clear()],
    "concealment": [edit_rows("mixes", 0, 24, concealed_seats=lambda _: 0)],
    "timeliness": [delay_mixes, delay_every_packet,
                   edit_rows("mixes", 5, 5.1, departure_time=lambda time: time + 10),
                   edit_rows("mixes", 5, 5.1)],
    "lag": [edit_rows("playouts", 0, 30, time=lambda time: time + 200),
            edit_rows("playouts", 4, 5, is_concealed=lambda _: True)],
    "flat_lag": [edit_rows("playouts", 16, 30, time=lambda time: time + 15)],
    "monotonic": [edit_rows("playouts", 5, 5.1, tick=lambda tick: tick - 1, stamp=shift_stamp(-1)),
                  edit_rows("playouts", 20, 30, stamp=lambda stamp: stamp._replace(
                      segment=stamp.segment + 1000))],
    "failover_gap": [edit_rows("playouts", 8, 8.36, mixed_seats=lambda _: 0),
                     edit_rows("playouts", 8, 8.36),
                     edit_rows("playouts", 20, 30, is_concealed=lambda _: True)],
    "survivors": [edit_rows("playouts", 8, 13, time=lambda time: time + 15),
                  edit_rows("playouts", 11, 11.06, is_concealed=lambda _: True)],
    "session_survives": [lambda run: run.rooms[0].clients[0].header.update(end_reason=END_FAILED),
                         edit_rows("playouts", 20, 30)],
    "command_order": [
        lambda run: run.rooms[0].clients[0].events.pop(4),
        lambda run: edit_item(run.rooms[0].clients[0].events, 4, event_hash=1),
        lambda run: find_last_seek(run)["request"].update(error_code=5),
        lambda run: find_last_seek(run).update(sequence=1),
        lambda run: find_last_seek(run)["request"]["interval"].update(start=0, end=0),
        lambda run: add_rejection(run, COMMAND_PAUSE, ERROR_CONFLICT),
        lambda run: add_rejection(run, COMMAND_SEEK, ERROR_RATE_LIMITED),
        edit_rows("events", 0, 30, command_id=lambda _: 1)],
    "command_latency": [edit_rows("events", 0, 30, time=lambda time: time + 1000)],
    "seek_position": [
        edit_rows("segments", 3, 30, time=lambda time: time + 900),
        edit_rows("segments", 3, 30, time=lambda time: time - 600),
        edit_rows("segments", 3, 30, left_frame_index=lambda frame: frame + 1),
        edit_rows("captures", 5, 5.1, stamp=shift_stamp(1)),
        lambda run: edit_item(run.rooms[0].clients[0].segments, 2, start_tick=1),
        lambda run: find_last_seek(run).update(frame_index=10**6)],
    "saved_durable": [lambda run: run.rooms[0].takes[0].frames.pop(9),
                      lambda run: edit_item(run.rooms[0].takes[0].frames, 9, payload_hash=1)],
    "exactly_once": [
        lambda run: run.rooms[0].takes[0].frames.append(run.rooms[0].takes[0].frames[9]),
        lambda run: run.rooms[0].takes[0].frames.append(
            run.rooms[1].takes[0].frames[9]._replace(member_id=99)),
        lambda run: run.rooms[0].takes[0].header["read_hashes"].append(1),
        lambda run: run.rooms[0].takes[0].newest_revisions[-1].update(revision=0),
        lambda run: add_older_revision(run, 40_000).frames.pop(9),
        lambda run: edit_item(add_older_revision(run, 0).frames, 9, payload_hash=1)],
    "all_saved": [edit_rows("saves", 5, 5.3),
                  edit_rows("saves", 0, 5, time=lambda time: time + 1000),
                  lambda run: run.rooms[0].takes.clear(),
                  lambda run: run.rooms[0].takes[0].header["content"]["complete_members"].clear(),
                  lambda run: max((client.declarations for client in run.rooms[0].clients),
                                  key=len).clear(),
                  lambda run: run.rooms[0].takes[0].frames.pop(9),
                  lambda run: run.rooms[0].takes[0].holes.append(Hole(
                      run.rooms[0].takes[0].frames[9].member_id,
                      *run.rooms[0].takes[0].frames[9].stamp[1:], 1)),
                  lambda run: run.rooms[0].takes[0].header.update(finish_time=56_000)],
    # Earlier playouts are of frames captured before the fault, which are the baseline.
    "store_isolation": [edit_rows("playouts", 17.2, 21, time=lambda time: time + 40),
                        lambda run: run.mixer_memory.append({"used_bytes": 2, "cap_bytes": 1})],
    "admission": [lambda run: run.rooms[0].header["admission"].update(error_code=7),
                  lambda run: run.rooms[0].header["admission"]["interval"].update(end=2100)],
    "node_survives": [lambda run: run.header["node_crashes"].append("mixer-0 exited")],
    "take_readable": [lambda run: run.rooms[0].takes[0].header["read_errors"].append("timeout")],
    "valid_run": [lambda run: run.faults[0].update(has_fired=False),
                  lambda run: run.header["schedule_accuracy"].update(late_frame_count=20),
                  lambda run: run.header["harness_errors"].append("no sockets left")],
}


class HistoryTest(unittest.TestCase):
    pickled_run: bytes

    @classmethod
    def setUpClass(cls) -> None:
        cls.pickled_run = simulate_workload(FAULT_WORKLOAD)

    def test_the_run_passes_and_exercises_every_check(self) -> None:
        results = check_run(pickle.loads(self.pickled_run))
        self.assertFalse(results.violation_counts, results.format_report())
        self.assertEqual(set(results.case_counts), HISTORY_CHECKS - LONG_RUN_CHECKS)
        self.assertEqual(results.unexercised_checks, {"survivors"})

    def test_each_check_catches_its_mutations(self) -> None:
        for check in sorted(HISTORY_CHECKS - LONG_RUN_CHECKS):
            for mutation_index, mutate_run in enumerate(MUTATIONS[check]):
                with self.subTest(check=check, mutation_index=mutation_index):
                    mutate_run(run := pickle.loads(self.pickled_run))
                    self.assertIn(check, check_run(run).violation_counts)

    def test_a_host_stall_makes_only_covered_late_mixes_invalid(self) -> None:
        cases: list[tuple[float, float, Mutation, int]] = [
            (12, 8, lambda run: None, 3),
            (6, 0, lambda run: None, 1),
            (14, 8, lambda run: None, 1),
            (12, 8, lambda run: run.cpu_probes[0].header.update(steal_time=20), 1),
            (12, 8, lambda run: run.cpu_probes[0].header.update(priority=1), 1),
            (12, 8, lambda run: run.cpu_probes[0].header.update(media_port=1), 1),
            (22, 21, lambda run: None, 1),
            (12, 8, edit_rows("mixes", 5, 5.1), 1),
            (12, 8, edit_rows("playouts", 5, 5.4), 1)]
        for case_index, (lateness_ms, stall_ms, mutate_run, exit_status) in enumerate(cases):
            delay_mixes(run := pickle.loads(self.pickled_run), lateness_ms, stall_ms)
            mutate_run(run)
            results = check_run(run)
            self.assertIn("timeliness", results.violation_counts)
            self.assertEqual(results.get_exit_status(), exit_status, case_index)

    def test_an_invalid_run_still_fails_on_data_loss(self) -> None:
        (run := pickle.loads(self.pickled_run)).faults[0]["has_fired"] = False
        edit_rows("playouts", 5, 5.4)(run)
        self.assertEqual(check_run(run).get_exit_status(), 3)
        run.rooms[0].takes[0].frames.pop(9)
        self.assertEqual(check_run(run).get_exit_status(), 1)

    def test_only_steal_cpu_exempts_a_mixer_from_timeliness(self) -> None:
        for action, is_violation in (("steal_cpu", False), ("slow_cpu", True)):
            edit_rows("mixes", 5, 5.1)(run := pickle.loads(self.pickled_run))
            run.faults.append(run.faults[0] | {
                "action": action, "node_ids": ["mixer-0", "mixer-1", "mixer-2"],
                "interval": {"start": 4500, "end": 6000}})
            self.assertEqual("timeliness" in check_run(run).violation_counts, is_violation)

    def test_a_frame_at_a_standby_is_mixed_only_if_it_could_be_relayed(self) -> None:
        for is_alarmed, is_backup, delay_ms, is_primary_cut, is_violation in (
                (True, False, 0, False, False), (False, False, 0, False, True),
                (True, True, 0, False, True), (True, False, 500, False, True),
                (True, False, 0, True, True)):
            run = pickle.loads(self.pickled_run)
            singer = max(run.rooms[0].clients, key=lambda client: len(client.uplinks))
            ticks = {mix.tick for mix in singer.mixes if 5000 <= mix.departure_time < 5500}
            singer.uplinks = [uplink._replace(mixer_id=1, is_alarmed=is_alarmed,
                                              arrival_time=uplink.arrival_time + delay_ms)
                              if uplink.tick in ticks else uplink for uplink in singer.uplinks]
            if is_primary_cut:
                run.faults.append(run.faults[0] | {
                    "action": "partition", "node_ids": ["mixer-0", "mixer-1", "mixer-2"],
                    "is_cut_from_mixers": True, "interval": {"start": 4500, "end": 6000}})
            edit_rows("mixes", 4, 6, is_backup=lambda _: is_backup)(run)
            self.assertEqual("mix_position" in check_run(run).violation_counts, is_violation)

    def test_a_client_outage_passes(self) -> None:
        run = pickle.loads(simulate_workload(OUTAGE_WORKLOAD))
        self.assertTrue(run.rooms[0].clients[0].reconnects)
        self.assertFalse(check_run(run).violation_counts)

    def test_a_late_upload_passes_as_a_revision(self) -> None:
        run = pickle.loads(simulate_workload(LATE_UPLOAD_WORKLOAD))
        self.assertTrue(run.rooms[0].takes[0].older_revisions[0].frames)
        results = check_run(run)
        self.assertFalse(results.violation_counts.keys() & {"exactly_once", "all_saved"},
                         results.format_report())

    def test_drift_catches_growing_lag(self) -> None:
        run = pickle.loads(simulate_workload(DRIFT_WORKLOAD))
        self.assertFalse(check_run(run).violation_counts)
        edit_rows("playouts", 0, 250, time=lambda time: time * 1.0001)(run)
        self.assertIn("drift", check_run(run).violation_counts)

    def test_flat_usage_catches_leaks(self) -> None:
        for growth_per_s, expected_count in ((0, 0), (0.1, 3)):
            check_usage([{"type": "usage", "node": "mixer-0", "pid": 1, "time_s": time_s,
                          "memory_kb": 100 + growth_per_s * time_s,
                          "live_heap_mb": 20 + growth_per_s * time_s,
                          "descriptor_count": 30 + growth_per_s * time_s}
                         for time_s in range(1800)], results := Results())
            self.assertEqual(results.violation_counts["flat_usage"], expected_count)


class AudioTest(unittest.TestCase):
    def test_each_check_catches_its_defect(self) -> None:
        expected, foreign = (generate_source(1, band_index, 3) for band_index in (0, 1))

        def replace_frames(frame_count: int) -> Samples:
            samples = expected.samples.copy()
            sample_count = frame_count * FRAME_SAMPLES
            samples[:sample_count] = samples[-sample_count:]
            return samples

        for samples, max_gap_ms, expected_checks in [
                (replace_frames(15), 300, set()),
                (replace_frames(16), 300, {"heard_gap"}),
                (replace_frames(1), 0, {"export_gap"}),
                (np.roll(expected.samples, 500), 3000, {"file_alignment"}),
                (expected.samples + 0.2 * foreign.samples, 0, {"file_isolation"})]:
            results = Results()
            check_presence(results, "", samples, expected, [range(150)], max_gap_ms)
            check_absence(results, "", samples, foreign, range(150))
            self.assertEqual(set(results.violation_counts), expected_checks)


if __name__ == "__main__":
    gc.disable()  # Collections would scan every row, and no row is in a cycle.
    unittest.main()
