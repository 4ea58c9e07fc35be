# WRONG-50: a session ended before it had declared a missed take

**Found by.** Independent tester, clients

**Symptom.** A singer was offline for a take, and returned after the room had closed. The app destroyed the client at
`ENDED`, and the take stayed incomplete.

**Cause.** `ENDED` waited only for takes that the run knew.

**Fix.** It also waits, for up to 3 s, for the list of owed takes and their declarations. After that the spool keeps
them for the next upload.

**Cost.** Such a session ends about 0.3 s later.

**Tests.** `OutageTest.SingerWhoIsOfflineForAWholeTakeAndTheClosingDeclaresIt`, which now kills the app at its end;
`tests/repro/client/ended_before_missed_take_is_declared.py`.
