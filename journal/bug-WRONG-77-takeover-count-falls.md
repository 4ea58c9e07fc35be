# WRONG-77: a restarted coordinator reports no takeovers (open)

**Found by.** An independent tester, coordinator and etcd.

**Symptom.** `takeover_count` is 0, with `is_stale`, for a moment after a restart, and for as long as the restarted coordinator cannot reach etcd
(`tests/repro/history/takeover_count_falls_at_restart.py`).

**Cause.** The status reports `TakeoverCounter`'s total before it is loaded.

**Fix.** None tried. Answering 503 would take the status away during an outage of etcd, when operators need it. The field could be left out, or copied from another coordinator.

**Test.** Expected failure: `StatusTest.KnownIssueTakeoverCountFallsAfterARestartWithoutEtcd`.
