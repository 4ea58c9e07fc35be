# MISS-32: "start afresh" kept every take

## Found by

An independent tester, operator's tools.

## How it showed

After `accept-data-loss` on every store, 3 of 3 takes were readable.

## Cause

The runbook left out emptying the directories. The file only raises a store's trust.

## Fix

The runbook has that step. The file itself wipes nothing, because it is also used on stores that hold last copies.

## Cost

None.

## Tests

`tests/repro/operator/start_afresh_keeps_takes.py` follows the corrected steps. `Trust.OperatorCanStartAfreshOnEmptyDirectories` covers
them in the simulator.
