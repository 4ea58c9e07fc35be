# HANG-43: the write marks of a removed store made its successor damaged

**Found by.** A developer of the take store, in a rerun of `tests/repro/operator/replaced_store_stays_drained.py`. Its control failed once, and in 1 of 12 further runs.

**Symptom.** A drained store left the map, and joined again with a new disk. Up to 10 s later it found itself damaged. If another store had died meanwhile, their groups stopped.

**Cause.** etcd kept the old disk's marks under the store's id. Since the second fix of [LOSS-7](bug-LOSS-7-hidden-rollback.md), mixers record such marks too, which made this common.

**Fix.** A store that has just joined the map deletes the marks under its id at once, without checking them. A removed store was in no replica set, so no quorum depends on its writes.

**Cost.** One read of etcd when a store joins.

**Tests.** `Trust.MarksOfARemovedStoreDoNotDamageItsSuccessor` fails without the fix.

**A restart just after the join.** A store that restarted before it saw itself in the map neither deleted the marks nor had a rebuild version, and found itself damaged (suspected in a review, reproduced in the simulator).
The map now records the version that added each store, and such a disk takes that as its rebuild version. That costs 7 bytes per store.
`Trust.MarksOfARemovedStoreDoNotDamageASuccessorThatRestartsAsItJoins` fails without it.
