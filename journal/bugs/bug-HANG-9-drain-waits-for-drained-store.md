# HANG-9: a failing or full store could not be drained, and got more groups

## Found by

An independent tester, take store.

## How it showed

`node drain` moved nothing off a store with failing writes, and stopped at 5 groups on a full one. A dead store's groups moved to a
full store, and 7 of 60 takes kept two copies.

## Cause

A group moved only while all three replicas were complete, including the one that was to leave. The planner ignored free space.

## Fix

A full or draining replica that lacks data is stalled: it makes no group busy, and is the one that moves while the other two are complete.
A full store is no target. Moves that only balance need 1 GiB free, so that groups do not return as soon as leaving has freed space.

## Cost

A full store loses the groups in which it misses a take, if another store has space. A disk that other programs keep filling can make
groups move back and forth, at the repair rate.

## Tests

`Placement.FullStoreThatLacksTakesCanBeDrained`, `StoreThatKeepsReopeningItsFilesCanBeDrained` and
`GroupsOfADeadStoreRegainThreeCopiesBesideAFullStore` fail without the fix. `tests/repro/store/drain_failing_store.py`,
`drain_full_store.py` and `groups_move_to_full_store.py` pass.
