# WRONG-31: WebM with short gaps, and WMA, played off the beat

## Found by

Independent tester, HTTP API and audio files.

## Symptom

A WebM file without packets for 100 ms in every 2 s was 500 ms early at 11 s, or was refused as truncated. WMA was 32 to
64 ms early, depending on its rate. Scripts: `tests/repro/api/webm_short_gaps.py`, `tests/repro/api/wma_early.py`.

## Cause

Each timestamp was compared with the previous frame's, with a tolerance of 150 ms, so shorter gaps added up.

libavcodec drops the first two frames of WMA. FFmpeg's own encoder delays by only one.

## Fix

In WebM and MP4, the difference between timestamps and written audio is carried from frame to frame, and filled once it
exceeds 24 ms.

A WMA stream with the fixed configuration of FFmpeg's encoder loses one frame. Other streams are decoded as before; no
file from Microsoft's encoder was available.

## Cost

A recorder whose timestamps jitter by over 24 ms gets a short silence at each new maximum.

## Test

`AudioFileTest.ShortGapsInAWebmRecordingDoNotAddUp` and `WmaIsAlignedAtEveryFrameSize`.

## Attempts and wrong guesses

The first version was 16 samples off in an existing test, because Matroska rounds timestamps to 1 ms. A gap within that
rounding of a whole number of frames is now taken as such. It also accepted Opus in MP4 with zeroed packets, which the
missing length used to reveal; such packets are now refused themselves.
