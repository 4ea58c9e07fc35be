# MISS-18: coordinators gave up copying the events

**Found by.** An independent tester, API.

**How it showed.** Two coordinators restarted while the third was paused for 14 s. Afterwards a cursor got 409 from
those two and 200 from the third (`tests/repro/api/history_copy_abandoned.py`).

**Cause.** The copy made five attempts, and only among the coordinators that were registered then.

**Fix.** An indexer remembers which runs of other coordinators it has copied from, and keeps asking every other one that
is registered. Until they have answered, an older cursor gets 503 and not 409.

**Cost.** One call per indexer whenever a coordinator starts.

**Tests.** `EventFeedTest.EventsAreCopiedFromAnIndexerThatReturnsLate`.
