# WRONG-55: A read reported data loss just as a former replica returned

## Found by

An independent tester of the take store's fixes.

## Symptom

Reads that were in progress when the store with the only copy returned got `data_loss`
(`tests/repro/known/data_loss_as_former_replica_returns.py`).

## Cause

The fix of [WRONG-13](bug-WRONG-13-former-replicas.md) listed the responsive stores before the copy and the silent ones
after it, so that store was in neither list.

## Fix

Both lists are taken at once.

## Cost

None.

## Tests

`LastCopy.ReadThatIsInProgressWhenAFormerReplicaReturnsReportsNoLoss`.
