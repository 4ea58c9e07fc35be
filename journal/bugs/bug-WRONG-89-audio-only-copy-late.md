# WRONG-89: an audio-only copy of an FLV video by mkvmerge was late

**Found by.** An independent tester of the fixes.

**Symptom.** `mkvmerge --no-video` gave audio that was 67 ms late at 30 frames a second, and 133 ms at 15. f00763d, which ignored start times, was exact.

**Cause.** The copy keeps the omitted video's reorder delay as its start time, which the decoder has followed since WRONG-43.

**Fix.** In a file by mkvmerge without video, a start of up to 150 ms is ignored. AAC that starts within one packet, and not with FFmpeg's name, still follows it,
because that is how mkvmerge copies a stated delay (WRONG-86). Among 64 audio-only copies of FLV, MP4, MPEG-TS and Matroska videos, the 10 that changed all became exact.

**Cost.** `mkvmerge --sync` writes the same file, so a requested delay of up to 150 ms is ignored too, as at f00763d.

**Tests.** `AudioTimelineTest.AnAudioOnlyCopyByMkvmergeLosesOnlyTheReorderDelay`, which also has the expected failure for that cost, and `tests/repro/client/mkvmerge_audio_only_copy_late.py`.

**Still open.** Four of those copies follow the start that they state: three at 10 frames a second (200 ms late), and AAC without FFmpeg's name at 60 (33 ms).

The same test has an expected failure for each of the two kinds.

No decoder is right for both such a copy and `mkvmerge --sync`, since they write the same file. Another threshold only moves the error between them.

**Outcome.** A limit: the file gets a warning, and the user can give an offset. See [audio files](../audio-files.md).
