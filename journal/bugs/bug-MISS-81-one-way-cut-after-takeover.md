# MISS-81: a one-way cut just after a takeover is detected late

**Found by.** A developer, in seed 53006237. All figures are simulated.

**How it showed.** A drain moved a room to a mixer that stopped receiving at that moment, but still sent. A singer with a round trip of 150 ms
was not heard for 355 ms. The same cut of an established primary gives 180 ms.

**Cause.** A new primary needs a round trip to acknowledge anything, so for that time and 20 ms a client counts any of its packets as an
acknowledgement. The singer raised its alarm 289 ms after the cut.

**What was tried.** No fix. A client could skip that period if the new primary has been acknowledging its stream as a backup.

**Test.** `SlowExpectedFailureTest.Miss81OneWayCutOfAPrimaryThatHasJustTakenOver`: 400 ms at a round trip of 170 ms.

**Fix.** That period now counts from the start of the client's stream to the new primary, and not from the takeover. After a handover's warm-up it has already ended. The same test now requires 300 ms.
