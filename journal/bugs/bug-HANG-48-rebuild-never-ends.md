# HANG-48: a replaced store was never verified while rooms sang

**Found by.** An independent tester, operator's tools. A review had suspected the repeated map updates.

**Symptom.** With 18,000 takes and some open ones, a store with a new disk stayed `catching_up` until every take had stopped. The placement map was rewritten 136 times in 153 s.
The fix of [WRONG-44](bug-WRONG-44-resumed-store.md) caused this.

**Cause.** Each acknowledgement raised a damaged disk's rebuild version to the map's version, and the map listed each new value under a new version. A scan gave up the groups with open
takes whenever the map changed, and the scan of that many takes always outlasted one version.

**Fix.** A rebuild raises the version at its first counted answer and at its end, and in between only for a higher mark or listing. A scan gives up only if one of the store's groups has moved.

**Cost.** None. The same rebuild now takes 87 s and two updates of the map (88 s without open takes; one run).

**Tests.** `Trust.LongRebuildDoesNotKeepUpdatingThePlacementMap` and `RebuildOfOpenTakesEndsDuringUpdatesOfTheMapThatMoveNoGroup` each fail without their half of the fix;
`tests/repro/operator/rebuild_never_ends_while_rooms_sing.py`.
