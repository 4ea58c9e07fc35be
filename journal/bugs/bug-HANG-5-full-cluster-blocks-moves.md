# HANG-5: adding stores to a full cluster did not bring it back

## Found by

An independent tester, take store.

## How it showed

Three large stores were added to three full ones. The moves stopped part way, and 11 of 16 takes were unfinished after 701 s.

## Cause

A move ended only when every current replica had copied the open takes, which a full store refuses. Such groups stayed busy, and
filled the limit of 64.

## Fix

A full store that is in all of a group's replica sets need only know the map. The new replica copies from a read quorum, so a chunk
that was on two old replicas is on the new one and at least one that stays. A full store makes no group busy.

## Cost

None on the frame path.

## Tests

`Placement.StoresThatAreAddedToAFullClusterTakeOverItsGroups` fails without the fix. `tests/repro/store/add_store_to_full_cluster.py`
passes: all 16 takes finished 21 s after the stores were added (one run).
