# WRONG-63: fragmented video late

## Found by

An independent tester, files and command line.

## How it showed

A fragmented backing video with MP3, 32 kHz AAC, ALAC or PCM audio plays 80 ms late.

## Cause

Without an edit list, an MP4 track starts at 0, and its first packet's duration includes the time before the real
start. The fix of WRONG-51 ignored the resulting gap only if that packet was at most 24 ms long.

## Fix

The first packet is placed directly before the second, and the track is then aligned like one with an edit list. That
also corrects a late track in such a file, which was up to 80 ms off. A copy in Matroska keeps the gap after the first packet,
so there the part before time 0 is dropped.

## Cost

None.

## Tests

`AudioTimelineTest.AFragmentedVideoIsAlignedAtEveryAudioPacketLength` and `AFragmentedVideoCopiedToMatroskaIsAligned`;
`tests/repro/api/remuxed_video_backing_late.py`.
Ten layouts of video, with 14 kinds of audio in 9 kinds of container, were also compared once with their source.

## Attempts and wrong guesses

The synthetic voice is so periodic that a search is often one pitch period off, so these tests use noise.
