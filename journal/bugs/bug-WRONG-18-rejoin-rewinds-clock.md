# WRONG-18: one delayed rejoin set a recovered room's clock back

**Found by.** Independent tester, mixers and rooms

**Symptom.** After a room lost its mixers, a rejoin that had waited 25 s in TCP put the song 18 to 24 s behind, and the
others heard nothing for as long.

**Cause.** When the wall clock and the member's estimate disagreed, the estimate won.

**Fix.** The clock is the median of three values: the member's estimate, the mixers' wall time since the creation, and
the coordinators'. The record has a second origin for the last, so a clock that was wrong at the creation is outvoted
too.

**Cost.** One more field in the record, and in the requests that create and recover a room. A coordinator of an earlier
version sends none, and the mixer's wall clock then decides, as it does without a member ([WRONG-101](bug-WRONG-101-wrong-clock-moves-swept-room.md)).

**Tests.** `RecoveredClockTest.NoSingleWrongValueMovesTheClock`,
`tests/repro/mixer/delayed_rejoin_rewinds_room_clock.py`.

**Outcome.** Since the final fix of WRONG-101, such a request is refused instead (`RecoveredClockTest.StaleOrFalseEstimateIsRefusedAndADelayedOneIsCorrected`).
