# WRONG-79: an M4A file with cover art was late

**Found by.** Independent tester, operator's tools

**Symptom.** A file in iTunes's layout, with its delay in the tag `iTunSMPB`, was 48 ms late once it had a cover. Audio copied out of a
fragmented video was 83 ms late with a cover, and 60 ms in Matroska.

**Cause.** libavformat adds the tag's delay to the track's start time, so the decoder wrote the removed delay back as silence. The rule of
WRONG-74 hid that, but applied only to MP4 files with one stream.

**Fix.** A track with a stated delay whose first packet is at 0 starts at 0. WRONG-74's rule applies to any file without video, and a cover is not video.

**Cost.** In any file without video, a real gap of up to 150 ms after the first packet is lost.

**Tests.** `AudioTimelineTest.TheDelayInAnItunesTagIsRemovedBesideOtherStreams` and `AudioCopiedFromAFragmentedVideoIsAlignedWithACoverAndInMatroska`;
`tests/repro/api/itunes_cover_backing_late.py`. No file from Apple's encoder was available.

**Still open.** `AudioTimelineTest.AGapAfterTheFirstPacketShouldShiftNothing` is the expected failure for the lost gap.

A real gap after the first packet has the same timestamps as the reorder delay that WRONG-74's copies keep there, so no rule on timestamps is right for both.

**Outcome.** A limit: the file gets a warning, and the user can give an offset. See [audio files](../audio-files.md).
