# WRONG-27: a leave that raced a play left the take incomplete

**Found by.** Independent testers: clients, mixers and request history

**Symptom.** A singer left 0.1 s after a play whose announcement it had not received. The take never became complete.

**Cause.** A run that had sent a leave counted as knowing every take.

**Fix.** The events between the last applied one and the leave's own are a gap. For each gap in the events that a run
has seen, the spool gets a log that asks a coordinator for the owed takes in exactly that range, and declares them
empty. The run cannot have sung in them. `ENDED` waits up to 3 s for that.

**Cost.** One listing request for a leave that is ahead of the announcements.

**Tests.** `OutageTest.LeaveThatOvertakesAPlayDeclaresTheTakeBeforeTheSessionEnds`,
`tests/repro/client/leave_misses_play.py`, `tests/repro/history/leave_races_play.py`,
`tests/repro/mixer/leave_with_play_never_complete.py`.
