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
from history import COMMAND_SEEK, END_FAILED, Hole, Interval, Record, Run, read_history
from live_checks import get_due_time
from results import IntervalSet, Results
from room_index import RoomIndex
from run_checks import check_admission, check_pools, check_rooms, check_usage, check_validity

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


def check_run(run: Run, stalls: IntervalSet = IntervalSet()) -> Results:
    results = check_rooms(run, stalls, stalls)
    check_admission(run, stalls, results)
    check_pools(run, results)
    check_validity(run, stalls, results)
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


def delay_mixes_past_deadline(run: Run) -> None:
    """A complete mix leaves up to 4 ms early, so this counts the delay from the deadline."""
    index = RoomIndex(run, run.rooms[0], IntervalSet(), IntervalSet())
    mixes = run.rooms[0].clients[0].mixes
    for mix_index, mix in enumerate(mixes):
        if 5000 <= mix.departure_time < 5200:
            due_time = get_due_time(index, mix.mixer_id, mix.tick, mix.deadline)
            edit_item(mixes, mix_index, departure_time=due_time + 5.1)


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
    "timeliness": [delay_mixes_past_deadline,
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
        lambda run: run.rooms[0].takes[0].header["read_hashes"].append(1)],
    "all_saved": [edit_rows("saves", 5, 5.3),
                  edit_rows("saves", 0, 5, time=lambda time: time + 1000),
                  lambda run: run.rooms[0].takes.clear(),
                  lambda run: run.rooms[0].takes[0].frames.pop(9),
                  lambda run: run.rooms[0].takes[0].holes.append(Hole(
                      run.rooms[0].takes[0].frames[9].member_id,
                      *run.rooms[0].takes[0].frames[9].stamp[1:], 1)),
                  lambda run: run.rooms[0].takes[0].header.update(finish_time=56_000)],
    "store_isolation": [edit_rows("playouts", 17, 21, time=lambda time: time + 40),
                        lambda run: run.mixer_memory.append({"used_bytes": 2, "cap_bytes": 1})],
    "admission": [lambda run: run.rooms[0].header["admission"].update(error_code=7),
                  lambda run: run.rooms[0].header["admission"]["interval"].update(end=2100)],
    "valid_run": [lambda run: run.faults[0].update(has_fired=False),
                  lambda run: run.header["schedule_accuracy"].update(late_frame_count=20),
                  lambda run: run.header["harness_errors"].append("mixer-0 exited")],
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

    def test_each_check_catches_its_mutations(self) -> None:
        for check in sorted(HISTORY_CHECKS - LONG_RUN_CHECKS):
            for mutation_index, mutate_run in enumerate(MUTATIONS[check]):
                with self.subTest(check=check, mutation_index=mutation_index):
                    mutate_run(run := pickle.loads(self.pickled_run))
                    self.assertIn(check, check_run(run).violation_counts)

    def test_a_host_stall_explains_only_its_own_length(self) -> None:
        edit_rows("playouts", 5, 5.4)(run := pickle.loads(self.pickled_run))
        for stall_ms, is_violation in ((30, True), (150, False)):
            results = check_run(run, IntervalSet([Interval(5100, 5100 + stall_ms)]))
            self.assertEqual("failover_gap" in results.violation_counts, is_violation)

    def test_a_slow_mixer_may_be_late_only_in_its_first_second(self) -> None:
        for start_ms, is_violation in ((4500, False), (3900, True)):
            edit_rows("mixes", 5, 5.1)(run := pickle.loads(self.pickled_run))
            run.faults += [run.faults[0] | {"action": "slow_cpu", "node_ids": [f"mixer-{index}"],
                                            "interval": {"start": start_ms, "end": 6000 + index}}
                           for index in range(3)]
            self.assertEqual("timeliness" in check_run(run).violation_counts, is_violation)

    def test_a_client_outage_passes(self) -> None:
        run = pickle.loads(simulate_workload(OUTAGE_WORKLOAD))
        self.assertTrue(run.rooms[0].clients[0].reconnects)
        self.assertFalse(check_run(run).violation_counts)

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
