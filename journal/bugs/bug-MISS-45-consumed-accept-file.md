# MISS-45: A failed start consumed `accept-data-loss`

## Found by

An independent tester, operator's tools.

## Symptom

A start that failed on a bad setting deleted the file, and the stores then never rebuilt
(`tests/repro/operator/failed_start_consumes_accept_data_loss.py`).

## Cause

The file was deleted when it was read.

## Fix

It is deleted once the store is ready.

## Cost

None.

## Tests

`RealProcessCommandTest.StoreThatFailsToStartKeepsItsAcceptDataLossFile`.
