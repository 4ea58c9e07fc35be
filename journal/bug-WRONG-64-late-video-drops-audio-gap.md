# WRONG-64: late video drops audio gap

## Found by

An independent tester, files and command line.

## How it showed

A WebM backing video with a gap in its audio before a late first picture plays early by that gap.

## Cause

From reading: `file_decoder.cpp` takes any video start of up to 2 s for a reorder delay, and drops gaps before it. The track was 384 ms early. The script passes at f00763d.

## Fix

Open.

## Tests

`tests/repro/api/late_video_drops_audio_gap.py` is an expected failure.
