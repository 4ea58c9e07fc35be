# WRONG-1: A short rollback brought back a deleted take and an erased user

## Found by

The developers, by reading the code. An independent tester of the known issues reproduced it on real processes.

## Symptom

After the fault of [LOSS-7](bug-LOSS-7-hidden-rollback.md), reads returned a deleted take and an erased user's frames
(`tests/repro/known/deletion_undone_by_rollback.py`).

## Cause

The reply to a change of a take's state carried no write mark.

## Fix

It now does, and deletions and erasures are confirmed like uploads.

## Cost

While etcd and one of a take's replicas are both down, its deletion has an unknown outcome.

## Tests

`HiddenRollback.DeletedTakeDoesNotReturn`, `DeletedTakeDoesNotReturnAfterALossOfEtcd` and
`DeletionNeedsTheThirdReplicaOrEtcd`, and the model with `HAS_DELETION`.

## Rejected options and limits

The take still returns, until the other replica does, if etcd loses its data between the deletion and the rolled-back store's comparison, and
no node that saw the deletion is left (`HiddenRollback.KnownIssueDeletedTakeReturnsAfterALossOfEtcdAndTheClient`).
[LOSS-7](bug-LOSS-7-hidden-rollback.md#what-remains-and-why) proves that three stores cannot avoid that. Waiting for all three replicas would, but
the audit check behind S22 deletes a take and erases a user while one of three stores is down.
So no fix is possible for that run.

## Outcome

Fixed by [the quorum rule without exceptions](../take-store-quorum-without-exceptions.md). Test: `HiddenRollback.DeletedTakeDoesNotReturnAfterALossOfEtcdAndTheClient`.
