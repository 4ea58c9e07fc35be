# LOSS-4: a take grew by the downtime until it could not be rendered

**Found by.** Independent testers: mixers and rooms, HTTP API, and guards

**Symptom.** A cluster that was stopped during a song and started 13 hours later finished a take of 13 hours. Its stems,
mix and export failed. One listener's `room_time_ns` of 100 days did the same after a room had lost its mixers.

**Cause.** A take's length came from the tick of its stop, which cannot be in the past. The recovered room clock
included the downtime, and preferred one member's estimate to the wall clock.

**Fix.** `protocol::get_played_end` limits each segment to the song's `frame_count`, or to 4 hours, for renderings and
for holes. That repairs stored takes too. Saved frames are never cut. If a song has no length and no member from before
the recovery returns before the stop, the mixer sets `abandoned_tick`, and only saved frames extend the take past it.
The room clock is recovered as a median (WRONG-18), and advances by at most 30 days; the record's clock origins move by
the rest, so that new takes have the right date.

**Cost.** New optional fields in the room's record and the take's description. Every download's ETag changes once.

**Tests.** `TakeEndTest.TakeWithoutASongLengthDoesNotGrowWhileNobodyPlaysIt`, `TakeTimelineTest`, `RecoveredClockTest`,
`ExportTest.ALateStopDoesNotLengthenTheFilesPastTheSong`, `python.RealProcess.upgrade`,
`tests/repro/api/take_unreadable_after_downtime.py`, `tests/repro/mixer/take_grows_during_downtime.py`,
`tests/repro/privacy/member_room_time_ruins_take.py`. `ExportTest.BadRequestsNameTheCause` asserted the refusal of such
a take, which was the bug.

**Rejected and remaining.** A stop in the past would move stamps that listeners have played, and trimming at the seal
would drop acknowledged frames.
Only a mixer that recovers the room knows that nobody returned. If a standby takes over
before the seal, a take without a song length includes the downtime as silence, up to 4 hours.
