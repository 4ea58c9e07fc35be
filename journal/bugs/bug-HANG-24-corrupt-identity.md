# HANG-24: A store with a corrupt identity record never rebuilt

## Found by

An independent tester, operator's tools.

## Symptom

After one flipped bit in the index block with its identity, a restarted store stayed `catching_up`
(`tests/repro/operator/corrupt_index_block_hangs_store.py`).

## Cause

Only a write job quarantines or reopens the files, and a store writes nothing before it has read its identity.

## Fix

A read that finds damage, or no open database, queues an empty write job.

## Cost

None.

## Tests

`ThreadedDisk.CorruptIndexIsQuarantinedWithoutAWrite`.
