# MISS-1: mix threads ignored relayed announcements

**Found by.** An independent tester, mixer.

**How it showed.** With the standbys' control threads stalled, a seek and a crash of the primary gave a gap of 2.9 s
(`tests/repro/mixer/relayed_seek_ignored_by_mix_thread.py`).

**Cause.** The allocation-free reader of an event took every field but `sequence` for length-delimited. Events had since
gained varint fields, so all counted as malformed. The unit test built its events without them.

**Fix.** Other fields are skipped by their wire type.

**Cost.** None.

**Tests.** `Announcements.ExtendATimelineWhateverTheWireTypesOfOtherFields`.
