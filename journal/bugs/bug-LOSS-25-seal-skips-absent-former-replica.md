# LOSS-25: a seal omitted a chunk whose intact copy was on a silent former replica

**Found by.** An independent reviewer of the take store's model.

**Symptom.** After a move, a revision lacked a saved chunk that only a silent store outside the group had intact.

**Cause.** `Repairer::copy_blobs` did not ask a silent store outside the group, and ignored the failures and read errors of the others.

One corrupt copy, as in the reviewer's model, is not enough: the move ends only once the current replicas have copied each chunk of an open
take, and until then the seal waits for the former replica. The chunk must be corrupt on all of them afterwards.

**Fix.** A chunk is listed as lost only if every store has answered that it lacks it, or after `lost_timeout_s`, as for a read error.

**Cost.** A take with a chunk that no replica has intact waits for any silent store, for up to `lost_timeout_s`. So does a replica that copies it.

**Tests.** `LastCopy.SealWaitsForASilentFormerReplica` and `SealWaitsForAFormerReplicaWithReadErrors` fail without the fix.
`MoveWaitsForTheOnlyIntactCopyOfAnOpenTake` has the case of one corrupt copy, and `SealStopsWaitingForAFormerReplicaAfterTheLostTimeout`
the bound. `models/take_store.pml` fails with `SEAL_SKIPS_SILENT_STORE` and `MOVE_SKIPS_SILENT_STORE`. It passes with `HAS_MOVE`, in which
the former replica never answers after the move.
