# MISS-84: an unmute is refused after 2,000 mutes in one take (open)

**Found by.** A review of the changelog against the promises.

**Symptom.** After 2,000 mutes or leaves of one singer in a take, an unmute gets 409 until the stop, and a new join starts muted. The join is not refused, so L16 holds. But f00763d had no such limit, and a healthy cluster should fail no command (C2).

**Cause.** The fix of [SEC-7](bug-SEC-7-audio-after-mute.md) lists every muted period, and the list must fit in the room's record and a participant blob.

**Why it stays.** Without the limit, muted audio could be uploaded, which is worse. A list that spans several blobs is a new format, and was not tried.

**Test.** `CaptureGapLimitTest.ExpectedFailureMiss84UnmutePastTheLimit`.
