# WRONG-74: a copied MP4 video is off the beat

## Found by

An independent tester, HTTP API, who checked the fix of WRONG-64. A developer found the second case while writing the test.

## How it showed

- An MP4 video with B-frames that FFmpeg had copied without negative timestamps was 67 ms late at 30 frames a second, 83 ms at 24 and
  133 ms at 15. At 25, and at f00763d, it was exact.
- A fragmented video that was copied from a pipe was 45 ms early or more, also at f00763d.
- The audio of a fragmented video was 46 to 83 ms late once copied to M4A, or to Matroska by mkvmerge. f00763d was exact.

## Cause

- A reorder delay counted only if the video's first decoding time was exactly 0. The edit list rounds it to milliseconds.
- That copy's edit list cuts off the first audio packet, whose duration includes the reorder delay. libavcodec skips as many samples as
  that duration has, which reach into the next packets.
- Those copies keep the reorder delay after their first packet, but no picture precedes that packet to explain it.

## Fix

The decoding time may be 1 ms off. A track whose edit list cuts off its first packet starts at the time of the first decoded frame.
A gap after the first packet is judged when the second arrives. In an MP4 file with one track, such a gap of up to 150 ms is dropped.

## Cost

In the second case, the samples that libavcodec skips are silent: 59 ms at 25 frames a second. A real gap of up to 150 ms
after the first packet of an M4A file is lost.

## Tests

`AudioTimelineTest.ACopiedVideoIsAlignedAtEveryFrameRate` and `CopiesOfAFragmentedVideoAreAlignedIfNoPictureComesFirst`;
`tests/repro/api/copied_video_backing_late.py`.
