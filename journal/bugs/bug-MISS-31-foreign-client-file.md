# MISS-31: cuckoo up deleted a client.toml that it did not write

## Found by

Independent tester, operator's tools.

## Symptom

In a directory in which `up` had run before, the user's own `client.toml` was replaced and then deleted. Script:
`tests/repro/operator/up_deletes_foreign_client_file.py`.

## Cause

`up` took any `client.toml` for its own if `store-0` existed.

## Fix

A file is its own only if it has exactly the bytes that `up` writes, with this cluster's API key and loopback URLs. At
the stop, a file that was changed meanwhile is kept too.

## Cost

None. The file that a killed `up` of an earlier release leaves is still replaced, which a marker line would have
prevented.

## Test

`RealProcessUpTest.ReplacesAndRemovesOnlyItsOwnClientFile`.
