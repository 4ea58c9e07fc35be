# MISS-20: two timeouts did not count from the stop

**Found by.** Independent tester, mixers and rooms

**Symptom.** A room without members closed as its song ended. A take that was stopped while paused did not wait for an
unreachable singer.

**Cause.** The room's own stop did not reset its idle time. The grace period counted from the last segment, which was
the pause.

**Fix.** Every stop resets the idle time. A take records `stop_tick` if its stop starts no segment, and the grace
period, the upload period and the age of an unfinished take count from it.

**Cost.** An abandoned room holds its seats for up to two minutes longer.

**Tests.** `TakeEndTest.EmptyRoomStaysOpenForTwoMinutesAfterItsTake`,
`TakeEndTest.GracePeriodOfAPausedTakeCountsFromItsStop`, `tests/repro/mixer/room_closes_at_song_end.py`,
`tests/repro/mixer/paused_take_skips_grace_period.py`. `SingingRoom.AnAbandonedRoomSealsItsTakeAndFreesItsMixers` and
`OutageTest.EmptyRoomClosesOnlyAfterItsSong` expected the early closing. They now check that the room is open at that
time, and closed two minutes after the stop.
