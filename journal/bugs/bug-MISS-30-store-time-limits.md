# MISS-30: The stores missed two time limits

## Found by

An independent tester, take store.

## Symptom

`take_revised` came after 51 s when the sealing store crashed (`tests/repro/store/take_revised_event_late.py`). With the
placement leader dead, restarting a second store cost 19 s instead of 15 (`restart_beside_dead_leader.py`).

## Cause

The event is the deletion of the revision's key, which only the sweep of orphaned takes repeated, after 30 to 60 s. A
new leader counted a store's silence from its own first observation.

## Fix

Every 5 s each store lists the revision keys, and finishes those of its groups that it saw before. A new leader also
counts the silence from before it took over.

## Cost

One read per store every 5 s, of a prefix that is usually empty.

## Tests

`SealerCrash.RevisionKeyIsDeletedWithin30SecondsOfTheUpload`, and `Placement.DeadLeaderIsAbsentAfterTheAbsentTimeout` for the leader.
