# WRONG-77: a restarted coordinator reports no takeovers (fixed)

**Found by.** An independent tester, coordinator and etcd.

**Symptom.** `takeover_count` is 0, with `is_stale`, for a moment after a restart, and for as long as the restarted coordinator cannot reach etcd
(`tests/repro/history/takeover_count_falls_at_restart.py`).

**Cause.** The status reports `TakeoverCounter`'s total before it is loaded.

**A change that was undone.** In b3299d5c the status was 503 until the coordinator had loaded etcd once. The script passed, but an independent tester of the fixes, coordinator,
showed that this replaced O9's `is_stale` and blocked the console's sign-in.

**Fix.** Indexers send the count to every coordinator of the roster twice a second. A status waits for that or for etcd, until 1.2 s after the process's start.

**Cost.** Those messages, once a takeover has happened, and that wait.

**Rejected and wrong guesses.** The field cannot be left out, because the OpenAPI file of f00763d requires it. Copying it seemed impossible, because the peers' addresses are in etcd,
but the peers know this coordinator's. A file on each coordinator would give a role without state a disk that can hang.

**Tests.** `StatusTest.FirstStatusAfterARestartHasTheTakeoverCount`, and the script.

**What remains.** If all indexers restart without etcd, or none reaches the coordinator, no running process can tell it the count.
No fix is possible for a coordinator that missed a takeover and is cut from every node: the field is required, and O9 requires an answer.
An independent review noted that a file per coordinator, or a count that mixers or stores send back, would cover the other cases. That was not attempted.
`StatusTest.KnownIssueTakeoverCountFallsAfterARestartWithoutEtcd` is the expected failure.

**Outcome.** Fixed: `takeover_count` and the room counts are optional, and absent while they are not known ([cluster-incarnation.md](../cluster-incarnation.md)). The notices between coordinators are deleted.
