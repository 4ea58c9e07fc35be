# HANG-33: A second process with a store's id made the intact store damaged

## Found by

An independent tester of the take store's fixes.

## Symptom

With one store down, an empty store ran under another's id for 4 s. Reads then failed until the first returned
(`tests/repro/known/duplicate_id_damages_intact_store.py`). The fix of [WRONG-44](bug-WRONG-44-resumed-store.md) caused
this.

## Cause

The second process's write mark covered only its own heartbeats, yet the intact disk lacked it.

## Fix

A damaged store shows no mark until it has acknowledged a write. Its report, its peers and the mixers keep the earlier
one, mixers also when the store's address changes.

## Cost

Nodes of an earlier version forget their mark instead.

## Tests

`Trust.ProcessWithTheSameIdThatAcknowledgesNothingLeavesTheStoreIntact` and
`Trust.StartOnAnEmptyDiskHidesNoRollbackFromMixersOrEtcd`.

## Rejected options and limits

A mark with write number 0 would replace the evidence of the earlier disk's writes.
