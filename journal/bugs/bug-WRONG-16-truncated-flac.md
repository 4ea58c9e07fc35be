# WRONG-16: take export succeeded with a truncated FLAC file

## Found by

Independent tester, HTTP API and downloads.

## Symptom

When a write failed within the last FLAC block, `take export` exited with 0 and left 200,704 of 204,480 samples. Script:
`tests/repro/api/flac_export_truncated.py`.

## Cause

libsndfile writes the last block and the stream's header in `sf_close()`, and does not report their failure. A FLAC
download with a full `TMPDIR` used the same code.

## Fix

libsndfile writes through callbacks, which keep the first error. Also, files are now synced before they get their names,
so an error that only `fsync` reports leaves no partial file.

## Cost

None.

## Test

`ExportTest.AFailedWriteOfTheLastBytesLeavesNoFile`, for all three formats. No test injects a failing `fsync`.
