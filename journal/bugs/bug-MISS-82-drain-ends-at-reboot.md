# MISS-82: a drained store that was down for over 15 s got groups again

**Found by.** An independent tester, operator's tools.

**Symptom.** A drained store's machine rebooted for 25 s. The store came back `up` with 192 groups, on the disk that the operator had drained as failing (O7).

**Cause.** An absent draining store without groups is removed from the placement map, and only its entry had the drain.

**Fix.** The map keeps the node and disk ids of the last 256 such stores. One that returns is draining again, and another disk ends that as before.

**Cost.** About 25 bytes of the map per removed store. Stopping a drained store for 15 s no longer returns it to service; emptying its `data_dir` does. A leader of f00763d ignores the list.

**Tests.** `Placement.DrainOutlastsTheRemovalOfItsStoreUnlessTheDiskIsNew` and `tests/repro/operator/drain_ends_at_reboot.py` fail without the fix.

**What remains (not reached).** A tester of this fix found that a store that is drained while it is down returns as `up` (2 of 2 runs). That drain only marks it as lost, so the map keeps no entry. No data is lost.
`Placement.KnownIssueDrainOfADownStoreEndsWhenItReturns` is the expected failure.

**Outcome.** That drain now also records the disk of the store's last report, under the condition of any drain: three other stores are in service. Without that condition, the third store of three would stay
draining for ever. Tests: `Placement.DrainOfADownStoreOutlastsItsReturnUnlessTheDiskIsNew` and `DownStoreThatWasDrainedReturnsToServiceIfNoOtherCanReplaceIt`.
