# MISS-53: streamed files refused

## Found by

An independent tester, files and command line.

## How it showed

AIFF that sox wrote to a pipe, and RF64 that FFmpeg wrote to one, are refused.

## Cause

From reading: `complete_aiff_header` knows only the placeholder size 0, and sox writes 0x7F000000. RF64 is not traced.

## Fix

Open.

## Tests

`tests/repro/api/streamed_files_refused.py` is an expected failure.
