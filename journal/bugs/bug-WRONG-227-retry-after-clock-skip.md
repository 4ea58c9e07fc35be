# WRONG-227: a retried command applied twice after its room was placed again (fixed)

**Found by.** An independent tester of the live path.

**Symptom.** The retry of a `play` started a second take, 23 s after the first.

**Cause.** Results expire by room ticks, and a placement without a member's clock skips 4 hours of them.

**Fix.** The record has the last skip, and no result or rejection expires within 10 minutes of it. The limit of 8 hours on a take, which two skips reached during a pause, leaves skipped ticks out.
The other lifetimes in ticks were read. Invitations follow the clock's origin, which a skip moves. A song's end for an offline singer is carried over a skip by `former_clock_runs`.

**Tests.** `CommandHistoryTest.SkipOfTheRoomClockExpiresNoResult` and `RecordTest.SkipsOfTheRoomClockDoNotEndAPausedTake`.
