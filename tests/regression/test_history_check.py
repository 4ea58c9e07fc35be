"""Runs tests/load's clients through random faults, and checks the record of what they saw."""

import json
import subprocess
import sys
from pathlib import Path

LOAD_DIRECTORY = Path(__file__).parents[1] / "load"
LOAD_OPTIONS = (
    "--seed=1 --duration-s=25 --busy-rooms=1 --busy-slots=3 --quiet-rooms=2 --mixers=3 --stores=3 "
    "--coordinators=2 --fault-threads=2 --max-fault-s=4 --roles=mixer,store,coordinator,etcd"
).split()
LOAD_TIMEOUT_S = 600

# The checks that no delay can violate. The others judge times, availability or virtual sound
# cards, and need idle cores. Every run has cases of the first group.
REQUIRED_CHECKS = [
    "B9 A7 room state equals the replay",
    "B9 K14 contiguous",
    "B9 K14 members apply the one order",
    "C1 acknowledged is applied at its sequence",
    "C1 C5 applied at most once",
    "C1 real-time order",
    "C14 B9 room sequence rises",
    "C14 each event once",
    "C14 one order",
    "C7 C8 legal transition",
    "no node exits by itself",
]
OPTIONAL_CHECKS = [
    "A1 A7 C1 room read is not older than an acknowledged command",
    "A4 one room per key",
    "B10 C4 one position",
    "B2 B3 frames have the declared hash",
    "B2 stored count is at least the saved count",
    "B3 A8 frames once and in order",
    "B9 no rollback",
    "C1 A3 rejected or unavailable is never applied",
    "C4 C5 retry returns the first event",
    "S5 is_complete",
    "S6 ranges, holes, missing",
    "S7 S8 revision has the previous one",
    "S8 P8 reads of one revision are identical",
    "S9 P8 user's list has no deleted or erased take",
    "S9 lists have no deleted take",
    "S9 newest never goes back",
]


def test_record_of_clients_under_faults_keeps_order_and_saved_frames(prefix, tmp_path):
    subprocess.run([sys.executable, "-B", LOAD_DIRECTORY / "run_load.py", prefix, tmp_path,
                    *LOAD_OPTIONS], check=True, timeout=LOAD_TIMEOUT_S)
    # Its exit status covers every check. After an exception, counts.json is missing.
    subprocess.run([sys.executable, "-B", LOAD_DIRECTORY / "check_history.py", tmp_path])
    counts = json.loads((tmp_path / "counts.json").read_text())
    assert [name for name in REQUIRED_CHECKS if counts[name][0] == 0] == []
    assert {name: counts[name][1] for name in REQUIRED_CHECKS + OPTIONAL_CHECKS
            if name in counts and counts[name][1] > 0} == {}
