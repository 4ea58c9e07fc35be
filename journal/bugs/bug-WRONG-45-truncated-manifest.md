# WRONG-45: A flipped bit in the index's manifest hid lost writes

## Found by

An independent tester, operator's tools.

## Symptom

RocksDB took a corrupt record length for a torn tail and dropped the last flush. The newest log restored the write mark,
and the store answered without those writes (`tests/repro/operator/truncated_index_manifest_undetected.py`).

## Cause

The same gap as in [WRONG-4](bug-WRONG-4-log-gap.md).

## Fix

That fix covers it: the log's first record does not follow the tables.

## Cost

None.

## Tests

`ThreadedDisk.ManifestWithoutItsLastFlushCountsAsLostWrites`. The script had waited for one manifest file to grow, and
now follows the new file of each flush.
