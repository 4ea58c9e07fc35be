# HANG-6: A full store spent its reserve

## Found by

An independent tester, take store.

## Symptom

A store with 48 MiB free copied every new take, reached 0 bytes, and could then delete nothing
(`tests/repro/store/full_store_spends_reserve.py`).

## Cause

Copies for proposals and reads had no space check.

## Fix

A full store refuses a proposal whose chunks it lacks. Only if the seal then has no quorum does it copy them, down to 32
MiB. Reads copy down to 192 MiB, and otherwise go to another replica. An erasure continues past a chunk that cannot be
copied.

## Cost

One additive field each in the fence reply and the proposal. With one store full and another silent, a seal takes 5 s
longer.

## Tests

`LowSpace.StoreCopiesNothingForSealsAndReadsThatItsPeersServe`,
`StoreCopiesForASealThatNeedsItButKeepsSpaceForDeletions` and `ErasureReachesTheChunksAfterOneThatTheStoreCannotCopy`.
