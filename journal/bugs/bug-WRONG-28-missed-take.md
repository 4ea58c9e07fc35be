# WRONG-28: a take that a phone missed was never declared

**Found by.** Independent testers, clients and request history

**Symptom.** A singer was offline for a take and over 64 events, or regained its seat and was killed. The take never
became complete.

**Cause.** Only contiguous recent events opened missed takes, and the next take moved the run's log past them. The
coordinator's list ended at the first take that was not owed.

**Fix.** For each gap in the events that a run has seen, the spool gets a log that asks a coordinator for the owed takes
in exactly that range, and declares them empty. The run cannot have sung in them. `ENDED` waits up to 3 s for that. The
coordinator skips takes that are not owed, and pages after 32 reads.

**Cost.** `UploadResponse.last_listed_take_number` is new. A listing reads every later take of the room.

**Tests.** `OutageTest.SingerWhoMissesATakeAndMoreThanTheRecentEventsDeclaresIt`,
`UploadPermissionTest.ListsAnOwedTakeAfterTakesWithoutASeat`, `tests/repro/client/take_missed_in_busy_room.py`,
`tests/repro/client/owed_take_after_regained_seat.py`, `tests/repro/history/offline_past_64_events.py`.

**Rejected and remaining.** Holding the run's one log back at the gap would also list takes that the run sang in, which
must never be declared empty.
