# WRONG-94: a former primary replaced a take's stop by a later one

**Found by.** A review of the fix of [LOSS-32](bug-LOSS-32-former-primary-replaces-timeline.md). An independent tester, live rooms, reproduced it on real processes.

**Symptom.** A partitioned mixer missed the stop, and etcd lost its data. When the mixer returned, the stop moved by 50 s, and a complete stem got a hole of 2,498 frames.

**Cause.** If the successor's only event was the stop, the former primary's own stop has the same sequence, and the stores compared only sequences.

**Fix.** An interrupted description is also outdated if stops with its sequence are saved, and none has its tick.

**Cost.** An interrupted take counts as recovered if its stop was moved and only the earlier tick was saved.

**Tests.** `Revision.FormerPrimaryDoesNotReplaceASavedStopWithTheSameSequence` fails without the fix; `tests/repro/history/outdated_stop_with_equal_sequence.py`.
