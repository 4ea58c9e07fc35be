# WRONG-86: copies by mkvmerge were off the beat

**Found by.** Independent tester, operator's tools

| Source | Error | Cause | Fix |
|---|---|---|---|
| M4A with `iTunSMPB` | 45 ms early | The copy lacks the packets of the delay, and starts at 22 ms. The decoder ignored that and removed another delay | AAC in Matroska without video follows any start time above 1 ms, unless another track starts at 0 |
| MP3 | 26 ms late | The copy keeps the header's silent frame | That frame is removed |
| FLV video | 67 ms late | Audio is stored before the first picture, which sets time 0 | Up to 16 audio packets wait for the picture |

**Cost.** None.

**Tests.** `AudioTimelineTest.TheLayoutsOfMkvmergeAreAligned`, which imitates the layouts with FFmpeg.

**Not a bug.** A fragmented video that was cut with `-ss 1` starts at 0.917 s of its source, because its own timeline includes the reorder delay.

**Other tracks.** An independent tester of the fixes found the FLV copy still 67 ms late beside subtitles, because a packet of any other stream ended the wait. Now only a picture does
(`AudioTimelineTest.AnotherTrackBeforeTheFirstPictureShiftsNothing`, `tests/repro/client/mkvmerge_subtitles_shift_audio.py`).

**Audio-only copies.** See [WRONG-89](bug-WRONG-89-audio-only-copy-late.md).
