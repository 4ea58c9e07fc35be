# HANG-23: with one store down, restarting a second stops their groups (promise withdrawn)

**Found by.** The developers, by reading the code. [The other half](bug-HANG-23-control-plane-overload.md) of this id is the control plane's.

**Symptom.** The groups' reads, seals and saves wait until the first store has been silent for 15 s, or for 5 minutes if no mixer saw the second before its restart.
That is the limit of S14, and no frame is lost.

**Cause.** The restarted store cannot know that its disk is intact. A mixer that is cut off, or the silent store, may hold the only mark that shows a rollback.

**Not fixed.** Any shorter wait admits more of [LOSS-7](bug-LOSS-7-hidden-rollback.md#what-remains-and-why): a run in which the witness returns just after the wait looks, until
then, like one without a rollback. `absent_timeout_s` and `lost_timeout_s` set the trade. Saves could resume at once only by counting the restarted store before its comparison, which S13 forbids. The mixers
hold 60 s of frames and the clients the rest.

**The limit itself was missed, and is fixed.** In the simulator, a restart within 4 s of the first store's death took up to 16.75 s (240 runs). An independent tester of the operator's tools measured 17.3 s on real processes
(`tests/repro/operator/restart_beside_dead_store_exceeds_15_s.py`). A new leader counted the silence from its own first look, once a second.
The restarted store now also skips an unregistered peer that has not answered it in the 14 s since its start. The leader could already declare a store absent 14 s after its death, because silence counts
from the last report. The simulated runs now take up to 14.35 s, and the script 14.4 s (one run). The time for which the restarted process is down comes on top, and the limit of 5 minutes still has the leader's delay.
`Trust.RestartJustAfterAStoresDeathMakesTakesUnavailableForUnder15Seconds` fails without the fix.

**A restarted leader (fixed).** That tester saw a store become absent only 23 s after its death (S11), because a restarted leader assumed just 4.5 s of earlier silence. Under a leader in a crash loop it never did.
Reports now have each silent peer's duration of silence, and a new leader starts from the shortest (`Placement.DeadStoreBecomesAbsentWhileTheLeaderKeepsRestarting`).
A restart before the dead store's lease has expired still costs up to 5 s (`Placement.KnownIssueLeaderRestartWithinADeadStoresLeaseDelaysItsAbsence`). Repeating the estimate at the lease's expiry did not make that test pass, and was reverted.

Each restart also began `lost_timeout_s` again. That timeout writes a replica off, so it must not rest on failed polls. The leader now records in `store_silences/` for how long it has seen an absent store's report unchanged, and its successor
continues from there if the report is the same. That costs a read and a write a second per absent store. The time in which no leader observes still does not count, nor does the silence before a restart in the first 15 s.
`Placement.LeaderRestartDoesNotResetTheLostTimeout` and `Trust.LeaderRestartDoesNotResetTheWaitWithoutMixers` fail without the fix.

**Tests.** `Trust.KnownIssueRestartBesideADeadStoreMakesTakesUnavailable` is the expected failure, and
`RestartWithAPeerGoneForGoodWaitsUntilItIsAbsentOrWithoutMixersUntilItIsLost` checks both limits.

## Outcome

The promise is withdrawn; see [the quorum rule without exceptions](../take-store-quorum-without-exceptions.md). The groups wait until the store returns or is replaced, and an alert names it. Test: `Trust.RestartBesideADeadStoreWaitsUntilItReturnsOrIsReplaced`.
