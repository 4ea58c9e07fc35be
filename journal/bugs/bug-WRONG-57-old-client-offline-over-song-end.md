# WRONG-57: an app on the previous libcuckoo got `CUCKOO_DATA_LOSS` after a complete take

**Found by.** An independent tester of the fixes, rooms.

**Symptom.** About one in four that were offline over a song's end abandoned 12 frames.

**Cause.** The fix of SEC-15 refused frames over 1 s past the song. That client records a few as it reconnects.

**Fix.** That refusal is undone, because a false loss in plain use is worse than a longer take.

**Cost.** That part of SEC-15 is open again.

**Tests.** `CapturePermitTest.AClientThatMissedTheStopCountsOn`; `tests/repro/mixer/previous_client_offline_over_song_end.py`.
