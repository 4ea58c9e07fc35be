# MISS-316: times that tools write make a lyrics file fail

**Found by.** A tester, from the reports of other systems' users.

**Symptom.** `[00:00.00-1]`, `[01:60.00]` and `[00.10.00]` were refused.

**Cause.** The parser had only the usual forms.

**Fix.** It reads these, and negative times. `[00.10]` stays refused, because it has two meanings.

**Cost.** None.

**Tests.** `LyricsTest.ReadsEachFormOfATime` and `ReadsTimesThatToolsHaveRoundedOrShifted`.
