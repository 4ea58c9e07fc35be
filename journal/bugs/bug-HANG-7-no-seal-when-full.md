# HANG-7: No take was sealed while the stores were full

## Found by

An independent tester, take store.

## Symptom

With 200 MiB free on every store, a take whose frames were all saved stayed `saving`
(`tests/repro/store/seal_on_full_stores.py`).

## Cause

The mixer asked only stores that accept chunks to seal.

## Fix

If there is none, it asks those that refuse chunks for lack of space.

## Cost

None.

## Tests

`LowSpace.TakeIsSealedWhileAllStoresRefuseFrames`.

## Rejected options and limits

Asking any replica would spend an 8 s timeout on each dead one.
