# WRONG-73: a copy of a fragmented video with a timestamp offset is late

## Found by

A developer, comparing the decoder with that of f00763d on remuxed files.

## How it showed

A fragmented H.264 MP4 that was copied with `-output_ts_offset 1000` decoded 80 ms late from MP4, and 55 to 80 ms late from
Matroska, with MP3, AAC or ALAC audio. f00763d, which ignored short gaps, had no offset.

## Cause

Such a copy keeps the video's reorder delay as a gap after the first audio packet ([WRONG-63](bug-WRONG-63-fragmented-video-late.md)).
For a file that starts after 60 s, the decoder took that start as time 0 and did not look for a reorder delay, so it filled the gap with silence.

## Fix

The reorder delay is measured from the file's start in that case, and from 0 otherwise.

## Cost

None.

## Tests

`AudioTimelineTest.AFragmentedVideoCopiedWithATimestampOffsetIsAligned`. Among some 200 other remuxed files, only those of this kind changed.
