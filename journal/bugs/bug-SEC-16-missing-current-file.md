# SEC-16: An index without its file CURRENT was not quarantined

## Found by

An independent tester, operator's tools.

## Symptom

The old segments had no index entries, so an erased user's audio stayed in them after a complete erasure
(`tests/repro/operator/lost_index_files_not_quarantined.py`).

## Cause

RocksDB creates a new index if that file is missing.

## Fix

Segments without that file count as a corrupt index.

## Cost

None.

## Tests

`ThreadedDisk.IndexWithoutItsCurrentFileIsQuarantined`.
