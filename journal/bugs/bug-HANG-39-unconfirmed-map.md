# HANG-39: under an unconfirmed map, a restart blocked takes for good (fixed)

**Found by.** An independent tester, operator's tools.

**Symptom.** etcd and two of six stores were lost. After a third store's restart, takes with two intact replicas got 503, and no group moved. The fix of
[HANG-2](bug-HANG-2-foreign-placement-map.md) caused this.

**Cause.** One group without a quorum keeps the restored map unconfirmed, and such a map never changed. The dead stores never became absent, so the restarted one waited for them.

**Fix.** The leader updates the presence and addresses of an unconfirmed map's stores. The version stays, so a later map still replaces it, and nodes adopt each such change.

**Cost.** None.

**Tests.** `Placement.RestartUnderAnUnconfirmedMapBlocksNoTakeWithTwoReplicas` fails without the fix; `tests/repro/operator/unconfirmed_map_blocks_unrelated_takes.py`.

**What remains.** No group moves until one of the two stores is back or its loss is accepted (`Placement.KnownIssueNoGroupMovesAfterALossOfEtcdAndTwoStoresOfOneGroup`). The two may
know a later map, in which their group has moved. Confirming on a majority of stores would lock that map out, and they would then vote for takes that they have handed over. Moving only the
groups that have a quorum needs a merge of two maps, group by group, which was not built.

**Outcome.** Fixed by [cluster-incarnation.md](../cluster-incarnation.md): `cuckoo cluster recover --accept-missing-quorum` starts an incarnation with an ordinary map, so the other groups move.
