# WRONG-99: an erased user's id returned in past events

**Found by.** An independent tester of the fixes. It is a regression of LOSS-27's fix.

**Symptom.** An indexer was twice cut from etcd until a compaction. It copied an erasure from a peer before the events that it had missed, and later served the erased id (P8).

**Cause.** A copied erasure was applied neither to the detached events nor to a history reply that was in flight, and the watch never replayed it.

**Fix.** Copied and watched erasures share `EventFeed::apply_erasure`, which covers both.

**Cost.** An erasure also scans the user hashes of up to two detached histories.

**Tests.** `EventFeedTest.CopiedErasureAppliesToDetachedEventsAndToAPendingReply`, `tests/repro/history/erased_user_returns_with_detached_events.py`.
