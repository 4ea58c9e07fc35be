# WRONG-64: late video drops audio gap

## Found by

An independent tester, files and command line.

## How it showed

A WebM backing video with a gap in its audio before a late first picture plays early by that gap.

## Cause

Any video start of up to 2 s was taken for a reorder delay, and gaps before it were dropped. For H.264 in Matroska,
libavformat without a video decoder also reports the audio's start as the video's, so a late audio track lost its offset.

## Fix

Time 0 is the first picture only if its codec reorders frames and that explains its time: in MP4 it is decoded at 0, and
in Matroska it is at most three frames or 150 ms late, by its own packet. Time 0 shortens only the silence before the track.

The decoder also reads the default audio track now, as players do, instead of the first.

## Cost

In Matroska, a picture that really starts within three frames of 0 still counts as time 0. A video whose tracks both start at 1.4 s now
begins with that much silence, like an audio file.

## Tests

`AudioTimelineTest.ALateFirstPictureShiftsNothing` and `ALateTrackKeepsItsDistanceFromH264InMatroska`;
`AudioFileTest.ReadsTheDefaultAudioTrack`; `tests/repro/api/late_video_drops_audio_gap.py`.
