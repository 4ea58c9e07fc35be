# MISS-52: a valid cursor gets `conflict` while an indexer is paused

**Found by.** An independent tester of the fixes, coordinator.

**Symptom.** Two coordinators restart while the third is paused for 16 s. The cursor gets 409, and later 200.

**Cause.** `feed_service.cpp` counts only registered peers, and takes one that has just restarted for a source.

**Fix.** The cursor gets 503 while a coordinator of the roster is unregistered. That ends when it returns or is retired, or after
150 s of contact with etcd. By then the other indexers, which keep one to two minutes of history, have compacted the revision of its watch, so it
would drop its events on return. Readiness does not wait, so the rest of the API is served meanwhile.

**Cost.** If all three indexers are lost and a coordinator stays down, the `conflict` comes up to 150 s later.

**Tests.** `EventFeedTest.CursorIsNoConflictWhileAPausedIndexerCanReturnWithItsEvents` and
`CursorIsAConflictOnceTheLastIndexerIsRetiredOrLongAbsent`; `tests/repro/history/cursor_conflict_while_indexer_paused.py`.
