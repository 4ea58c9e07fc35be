# MISS-43: Some replaced chunks raised no alert

## Found by

An independent tester, operator's tools.

## Symptom

`cuckoo_store_corrupt_blobs_total` stayed 0 for truncated chunks, and for corrupt ones that a read replaced
(`tests/repro/operator/corrupt_chunks_raise_no_alert.py`).

## Cause

Only a repair counted, and only blobs that it could read.

## Fix

Every indexed blob that is not intact counts, also when a read or a seal replaces it.

## Cost

One index look-up per blob that a read or a seal copies.

## Tests

`Fault.TruncatedChunkIsCountedWhetherARepairOrAReadReplacesIt`.
