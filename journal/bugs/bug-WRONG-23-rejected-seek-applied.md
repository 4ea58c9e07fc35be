# WRONG-23: a rejected seek was applied by its retry

**Found by.** Independent tester, HTTP API

**Symptom.** A seek past the song's end got 400. After a longer song was chosen, its retry applied.

**Cause.** Only rejections with 403 and 409 counted as depending on the state, and were recorded.

**Fix.** Malformed commands are refused before they reach the log. Every rejection against the record is recorded with
its code, and a retry gets that code.

**Cost.** Such a seek costs a write.

**Tests.** `SingingRoom.ASeekPastTheEndStaysRejectedAfterManyRejectionsAndALongerSong`,
`tests/repro/api/rejected_seek_applied.py`.
