# HANG-10: unreachable new stores stopped admission and reads

## Found by

An independent tester, operator's tools.

## How it showed

Two stores with a closed port became replicas of the same groups within 4 s. Those groups had no quorum.

## Cause

A store was a target for moves as soon as it had written a report, which needs only outbound connections.

## Fix

A new store has a `joining_version`, and gets no group until half of the joined, reporting stores have had an answer from it.
Joining stores do not vote on anybody's reachability.

## Cost

One new field. A new store gets its first groups 1 to 2 s later.

## Tests

`Placement.NewStoresGetNoGroupsUntilTheOthersReachThem` fails without the fix. `tests/repro/operator/unreachable_new_stores_stop_cluster.py` passes.

## Failed attempts and limits

Waiting 3 s for the absence of complaints was tried first. It is weaker than an answer, and too slow for
`Fault.NewReplicaDoesNotAcknowledgePastAFenceItHasNotSeen`.
