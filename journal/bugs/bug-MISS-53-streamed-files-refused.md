# MISS-53: streamed files refused

## Found by

An independent tester, files and command line.

## How it showed

AIFF that sox wrote to a pipe, and RF64 that FFmpeg wrote to one, are refused.

## Cause

sox states a size of about 0x7F000000 and a matching frame count, which the length check believed. Its 24-bit WAV was
refused for the same reason. Streamed RF64 states a data size of 0.

## Fix

A WAV or AIFF file with a placeholder size states no duration. RF64 with a data size of 0 gets the real one.

## Cost

A truncated AIFF file of over 2.1 GB is read as far as it goes, like such a WAV file.

## Tests

`AudioFileTest.ReadsFilesThatSoxWroteToAPipe` and the format `StreamedRf64`; `tests/repro/api/streamed_files_refused.py`.
