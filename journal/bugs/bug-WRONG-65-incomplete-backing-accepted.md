# WRONG-65: incomplete backing accepted

## Found by

An independent tester, files and command line.

## How it showed

A truncated MP4 with a late first picture, or Ogg Vorbis with a zeroed end, is mixed without an error.

## Cause

`check_length` added the video's start to the decoded length, and counted the silence before a late track against a
duration that leaves it out. `check_last_ogg_page` accepted any bytes after the last page.

## Fix

The time at which the decoded audio ends is compared with the stated duration and, in MP4, with the last packet of the
sample table. In Ogg, other bytes may follow only a page that ends a stream.

## Cost

An Ogg stream that was cut between pages and then tagged is refused.

## Tests

`AudioFileTest.RefusesATruncatedMp4WithALateTrack` and `OtherBytesMayFollowOnlyTheEndOfAnOggStream`;
`tests/repro/api/incomplete_backing_accepted.py`.
