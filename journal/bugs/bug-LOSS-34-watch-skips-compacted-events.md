# LOSS-34: an indexer that resumed after a compaction skipped events

**Found by.** An independent tester, recorded histories.

**Symptom.** An indexer was paused under load until etcd was compacted, and resumed on a slow link. It returned 4,386 of 5,954 events without a `conflict`, listed 100 closed rooms,
and passed its feed on to another indexer.

**Cause.** [A bug of etcd 3.4.23](https://github.com/etcd-io/etcd/issues/17529). If a stream's queue is full when its watch turns out to be compacted,
etcd drops the notice and continues from a later revision.

**Fix.** The queue holds at least 128 responses. After every 50, the watch reads etcd's revision without waiting for the answer. A response with a higher revision was made after those had arrived, which proves
that the queue is not full for 120 responses from the read. A response beyond that proof is dropped unless it continues at the next revision. The watch then resumes on a new stream,
which either replays the events or reports the compaction. This holds for every prefix and any length of gap.

**The first version** reopened the rooms' stream if it omitted a revision while it was over 50 behind. It missed shorter gaps, and those of the other prefixes.

**Rejected.** Checking that the heartbeat key's version rises by one. That shows the gap up to a second after the later events have been published and copied.
Reopening every stream after 100 responses: each node would make etcd scan its history.

**Cost.** One read of a key per 50 responses of a watch.

**Tests.** `RealProcessEtcdWatchTest.StalledWatchSkipsNoCompactedWrite` triggers etcd's bug: the first update of the HTTP/2 window frees exactly one slot of the queue, which etcd refills before it finds the compaction.
With the check disabled, it skipped writes in 12 of 12 runs with a first value of 0.7 to 1.1 MB, and in none with 0.3 MB or 1.4 MB.

`tests/repro/history/resumed_indexer_skips_events.py` leaves that to chance. It passed in two later runs on 1791ec25, which lacks any fix, so its passing proves little.
