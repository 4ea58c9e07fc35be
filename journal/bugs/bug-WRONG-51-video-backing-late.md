# WRONG-51: a backing video played 57 to 80 ms late

**Found by.** An independent tester of the fixes, placement and decoder.

**Symptom.** H.264 with B-frames, in fragmented MP4 or in Matroska with non-negative timestamps.

**Cause.** The fixes of WRONG-31 and WRONG-43 keep leading silence. Such a muxer delays both tracks by the video's reorder time.

**Fix.** Time 0 is the video's first picture, if that is within 2 s. A gap before time 0 adds no silence; the first version lacked
that, and left fragmented MP4 63 ms late.

**Cost.** None.

**Tests.** `AudioFileTest.AVideosReorderDelayShiftsNothing`; `tests/repro/api/video_backing_late.py`.
