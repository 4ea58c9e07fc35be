# WRONG-43: a track that starts at 0.5 s was decoded from 0

## Found by

Independent tester, HTTP API and audio files.

## Symptom

Audio that starts 0.5 s into an MP4 or WebM file was 500 ms early, with and without a video track.

## Cause

Only gaps between frames were filled. The first frame's timestamp was ignored.

## Fix

The time before a late track is silent. In MP4 and WebM, time 0 is that of the file's timeline; in other containers it
is the earliest track's start. A file whose tracks all start after 60 s is taken for an excerpt of a stream, and starts
at once as before.

## Cost

None.

## Test

`AudioFileTest.ATrackThatStartsLateKeepsItsPosition`. Opus in WebM is at 494 ms, as FFmpeg's timestamps say.

## Attempts and wrong guesses

Judging by the first decoded frame made 8 kHz Vorbis in WebM 32 ms late, because its first packet yields no frame. The
first packet decides now.
