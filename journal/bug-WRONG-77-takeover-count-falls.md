# WRONG-77: a restarted coordinator reports no takeovers

**Found by.** An independent tester, coordinator and etcd.

**Symptom.** `takeover_count` is 0, with `is_stale`, for a moment after a restart, and for as long as the restarted coordinator cannot reach etcd
(`tests/repro/history/takeover_count_falls_at_restart.py`).

**Cause.** The status reports `TakeoverCounter`'s total before it is loaded.

**Fix.** Until it has loaded the rooms, the nodes and the total once, a coordinator answers the status with `unavailable`, so clients ask the next.
One that loses etcd later still answers, with `is_stale`.

**Rejected.** Leaving the field out: the API declares it as required, and the room count and the list of nodes were as wrong. Copying it from another coordinator:
their addresses are in etcd.

**Cost.** If every coordinator restarts during an outage of etcd, the status is an error that names etcd, instead of a list with one node.

**Tests.** `StatusTest.RestartedCoordinatorReportsNoCountsUntilItHasReadEtcd`, and the script.
