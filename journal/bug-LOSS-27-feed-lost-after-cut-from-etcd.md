# LOSS-27: a long cut of all coordinators from etcd erased the event feed (partly fixed)

**Found by.** An independent tester, operator's tools.

**Symptom.** After the three coordinators had been cut from etcd for 135 s, every stored cursor got 409.

**Cause.** etcd compacted its history after a minute, so no watch could resume, and each indexer listed the rooms again.

**Fix.** The indexers compact the history, and etcd's own retention is an hour. While no coordinator reaches etcd, no room is created
and no command is sent, so the history grows slowly.

**Rejected.** Keeping the events if the new listing equals the index. It would skip a `take_revised` without an error, and would not
help a cluster in which any song ended.

**Cost.** A read and a compaction a minute for each indexer, and a changed etcd setting.

**Tests.** `EventFeedTest.IndexersCompactTheHistoryAndKeepItWhileAllAreCutFromEtcd`,
`RealProcessContractTest.CompactionDiscardsOnlyEarlierRevisionsAndCanBeRepeated`, `tests/repro/history/feed_lost_after_cut_from_etcd.py`.

**What remains.** A cut of over an hour can still lose the events, because an unlimited history would fill etcd's quota.
`EventFeedTest.CursorIsLostIfAllIndexersAreCutFromEtcdBeyondItsRetention` is an expected failure.

An independent tester of the fixes, API, showed that 150 s are enough if a fourth coordinator reaches etcd: it becomes an indexer without
the events, and compacts. Waiting for the absent ones was rejected, because commands go on meanwhile, and at the peak their history would fill
etcd's quota. `EventFeedTest.CursorIsLostIfASuccessorServesWhileAllIndexersAreCutFromEtcd` is an expected failure.
