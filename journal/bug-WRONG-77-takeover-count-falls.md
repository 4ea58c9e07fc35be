# WRONG-77: a restarted coordinator reports no takeovers (open)

**Found by.** An independent tester, coordinator and etcd.

**Symptom.** `takeover_count` is 0, with `is_stale`, for a moment after a restart, and for as long as the restarted coordinator cannot reach etcd
(`tests/repro/history/takeover_count_falls_at_restart.py`).

**Cause.** The status reports `TakeoverCounter`'s total before it is loaded.

**A change that was undone.** In b3299d5c the status was 503 until the coordinator had loaded etcd once. The script passed, but an independent tester of the fixes, coordinator,
showed that this replaced O9's `is_stale` and blocked the console's sign-in.

**Not tried.** Leaving the field out while it is unknown. The OpenAPI file declares it as required, and the command line and the console read it.
Copying it from another coordinator is not possible, because their addresses are in etcd.

**Test.** Expected failure: `StatusTest.KnownIssueTakeoverCountFallsAfterARestartWithoutEtcd`.
