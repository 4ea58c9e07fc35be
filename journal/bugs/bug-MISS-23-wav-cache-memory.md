# MISS-23: cached WAV renderings kept 1.4 GiB

## Found by

Independent tester, HTTP API and downloads.

## Symptom

64 range requests with different gains, for a 1.9 MB mix of eight singers, left 1,414 MiB resident. Script:
`tests/repro/api/wav_cache_memory.py`.

## Cause

The cache counted each file's size. A WAV rendering holds no file, but three decoded blocks per singer.

## Fix

A rendering reports what it retains: 5.8 MB per singer for WAV, and the temporary file's size otherwise. An entry that
alone exceeds 1 GiB, which was kept too, is no longer cached.

## Cost

The cache holds 23 mixes of eight singers in place of 64.

## Test

`SlowExportTest.AWavFileReportsTheMemoryThatItRetains` measures the heap: it exceeds the file's size, which the cache
used to count, and is within the new figure.
