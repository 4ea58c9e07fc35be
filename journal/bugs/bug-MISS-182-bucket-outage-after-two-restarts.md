# MISS-182: a bucket outage blocks takes on the stores after two restarts (open)

**Found by.** Runs of the harness after the fix of [WRONG-112](bug-WRONG-112-slow-clocks-hide-rollback.md), in which `all_saved` failed.

**Symptom.** While the bucket is down, reads of a room's finished takes get 503 if two of its replicas have restarted since its creation, or one has and another is down (simulated). They succeed once the bucket returns.

**Cause.** Registrations are in memory, and a read needs two. One is not enough, because that replica can have missed an erasure which the other two have lost.

**Why it is no limit.** A store that has compared itself with two registered replicas has all that they have, and could copy their registrations. That is not built.

**Changed tests.** Two tests, `ArchiveOutage.*AfterOneStoreRestarts`, used to kill a second store, and now only stall it. The expected failure has their former case.

**Test.** `ArchiveOutage.DoesNotAffectTakesOnTheStoresIfASecondStoreRestartsOrIsDown`.
