# WRONG-65: incomplete backing accepted

## Found by

An independent tester, files and command line.

## How it showed

A truncated MP4 with a late first picture, or Ogg Vorbis with a zeroed end, is mixed without an error.

## Cause

From reading: `check_length` adds the video's origin to the decoded length (f00763d refuses that MP4), and `check_last_ogg_page` accepts trailing bytes without an end-of-stream page.

## Fix

Open.

## Tests

`tests/repro/api/incomplete_backing_accepted.py` is an expected failure.
