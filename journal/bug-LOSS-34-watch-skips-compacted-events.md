# LOSS-34: an indexer that resumed after a compaction skipped events

**Found by.** An independent tester, recorded histories.

**Symptom.** An indexer was paused under load until etcd was compacted, and resumed on a slow link. It returned 4,386 of 5,954 events without a `conflict`, listed 100 closed rooms,
and passed its feed on to another indexer.

**Cause.** [A bug of etcd 3.4.23](https://github.com/etcd-io/etcd/issues/17529), inferred without instrumenting it. If a stream's queue is full when its watch turns out to be compacted,
etcd drops the notice and continues from a later revision.

**Fix.** The queue cannot be full within a stream's first 100 responses. After those, a response is dropped if it does not continue at the next revision, and etcd is over 50 revisions past the last one.
The watch then resumes on a new stream, which either replays the events or reports the compaction. Indexers keep a minute of history, which has at least their 60 heartbeats.

**Rejected.** Checking that the heartbeat key's version rises by one. That shows the gap up to a second after the later events have been published and copied.

**Cost.** A watch that lags, or an idle one beside over 50 stores, is opened again at most once per 100 responses. That delays its next event by up to 100 ms.

**Limits.** A gap of under 50 revisions, which needs a manual compaction, is not noticed. Nor is one in a watch of nodes or of the placement map, whose queue fills only after hundreds of changes.

**Tests.** `RealProcessEtcdWatchTest.RoomWatchPassesAJumpOfRevisionsOnlyIfTheyAreNotCompacted`, `tests/repro/history/resumed_indexer_skips_events.py`.

`RealProcessEtcdWatchTest.KnownIssueCompactedGapPassesIfItIsShortOrInAWatchOfNodes` is the expected failure for the limits. It shows that such a gap passes the check, and does not trigger etcd's bug.
