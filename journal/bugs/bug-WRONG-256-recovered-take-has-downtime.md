# WRONG-256: a recovered take included hours of silence, or had a start time of 0 (fixed)

**Found by.** A review of the journal.

**Cause.** Only the primary that placed the room again knew that nobody had returned to a song without a length. A standby that took over sealed the take with the whole downtime.

**Fix.** Standbys get that state with the room's timers. A take that only the stores know, unsealed, has no start time yet; the API's description now says that 0 means unknown. The field stays, because clients require it.

**Test.** `RecordTest.StandbyOfARecoveredRoomDoesNotAddTheOutageToTheTake`.
