# WRONG-63: fragmented video late

## Found by

An independent tester, files and command line.

## How it showed

A fragmented backing video with MP3, 32 kHz AAC, ALAC or PCM audio plays 80 ms late.

## Cause

From reading: the fix of WRONG-51 in `file_decoder.cpp` covers only audio packets of up to 24 ms. The script passes at f00763d.

## Fix

Open.

## Tests

`tests/repro/api/remuxed_video_backing_late.py` is an expected failure.
