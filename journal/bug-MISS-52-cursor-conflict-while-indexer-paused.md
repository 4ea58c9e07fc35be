# MISS-52: a valid cursor gets `conflict` while an indexer is paused (open)

**Found by.** An independent tester of the fixes, coordinator.

**Symptom.** Two coordinators restart while the third is paused for 16 s. The cursor gets 409, and later 200.

**Cause.** `feed_service.cpp` counts only registered peers, and takes one that has just restarted for a source.

**Fix.** None tried.

**Tests.** `tests/repro/history/cursor_conflict_while_indexer_paused.py` fails.
