# WRONG-246: a killed singer was complete while the take was open (fixed)

**Found by.** A tester who followed the manual.

**Cause.** The room's record starts `is_complete` as true and only ever clears it, and the API copied it.

**Fix.** No participant of an open take is complete, because only a seal compares a stem with its declarations.

**Test.** `FinalRefusalTest.ParticipantOfAnOpenTakeIsNotComplete`.
