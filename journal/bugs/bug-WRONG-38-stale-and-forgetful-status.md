# WRONG-38: the status showed old store states, and forgot dead nodes

**Found by.** An independent tester, operator.

**How it showed.** With a round trip of 120 ms to etcd, a drained store was shown as `up` 10 s later, without `is_stale`
(`tests/repro/operator/status_stale_with_slow_etcd.py`). After etcd was replaced, a dead store was not listed and
`takeover_count` fell (`tests/repro/operator/status_forgets_after_etcd_loss.py`).

**Cause.** After 200 ms the status used the previous request's store states, however old. The roster and the takeover
totals existed only in etcd.

**Fix.** If those states are over 2 s old, the status waits up to 1 s, and otherwise sets `is_stale`. Coordinators write
the roster and the totals back to a new etcd. A store of the placement map is listed even if the roster lacks it.

**Cost.** With a slow etcd, a status can take 1 s.

**Tests.** `StatusTest.DeadNodesAndTakeoverCountOutliveEtcd` and `IsStaleWhileTheStoresStatesCannotBeRead`.

**What remains.** If etcd and all coordinators are lost together, so are the totals and the dead mixers and
coordinators.
Nothing else has them. An independent review noted that the stores or mixers, which survive this fault, could be sent the totals and the roster. That was not attempted.
`StatusTest.KnownIssueTakeoverCountIsLostWithEtcdAndAllCoordinators` is the expected failure.

**Outcome.** The count and the roster now belong to one incarnation, which the status names ([cluster-incarnation.md](../cluster-incarnation.md)). The code that wrote them back is deleted.

**A dead store shown as up.** Each indexer showed the result of its last periodic ping. For up to 2 s after a store died, `cuckoo node check-restart` therefore allowed the restart of a peer, also after another indexer had reported the death. A status request now pings the stores itself, and waits up to 1 s for one that has just become silent. A query parameter for this was rejected, because earlier coordinators refuse it during an upgrade. Test: `OutageTest.StatusNeverShowsAStoreAsUpThatDiedBeforeTheRequest`.
