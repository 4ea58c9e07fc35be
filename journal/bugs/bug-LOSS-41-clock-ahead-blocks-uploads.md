# LOSS-41: a clock that had been ahead blocked a take's uploads (fixed)

**Found by.** An independent tester, takes.

**Symptom.** The primary mixer and the join's coordinator ran on a machine that was 10 days ahead. After its clock was corrected, every coordinator answered 409,
"lies in the future", even for frames before the stop. 247 of 257 frames stayed in the spool.

**Cause.** As in [LOSS-22](bug-LOSS-22-upload-expired-by-one-clock.md), both dates from which the room clock is estimated can come from one machine.

**Fix.** The take's description proves that the room clock has reached its last tick, less 3 s for the notice. If both estimates are below that, a coordinator
counts on from that tick by its monotonic clock. That is a lower bound, so a frame still cannot be uploaded ahead of a mute.

**Cost.** For such a take, a frame that was sung N s after its last tick is accepted N + 3 s after that coordinator's first request for the take; a restart begins that wait again.
Each such take keeps a map entry until then. With right clocks nothing changes.

**Rejected.** The date of the seal is the later of two stores' clocks, so it can be that machine's too.

**Tests.** `UploadPermissionTest.ClocksThatWereAheadDoNotBlockUploadsAfterTheirCorrection`, `tests/repro/client/upload_blocked_by_one_machine_clock.py`.
Since WRONG-101, a mixer's peers outvote its clock, so the script sets all three mixers ahead. With one, it passed without the fix.
