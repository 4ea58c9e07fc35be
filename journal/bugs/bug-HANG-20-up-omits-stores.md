# HANG-20: cuckoo up omitted intact stores after one directory was lost

## Found by

Independent tester, operator's tools.

## Symptom

With six stores and `store-1` deleted, `up` started three and failed after 120 s. Without `mixer-1` it started one mixer
of three, and it forgot `--mixers 2`. Script: `tests/repro/operator/up_omits_nodes_after_missing_directory.py`.

## Cause

It counted each role's directories up to the first missing index.

## Fix

It counts up to the highest index that exists. The numbers of mixers and coordinators are saved in `node-counts.toml`,
because their directories show neither a lowered count nor the loss of the last one.

## Cost

One more file in the directory.

## Test

`RealProcessUpTest.KeepsItsNodeCountsWhenDirectoriesAreLost` and `KeepsALoweredNodeCount`.
