# LOSS-16: uploads were refused from a user's 33rd join in a take

**Found by.** Independent tester, guards

**Symptom.** After an unmute, all frames of the 33rd run were in `refused_ranges`, and the take was never complete.

**Cause.** Runs past 32 shared one declaration entry that none could use, and an unmute opened a window only for a run
with its own.

**Fix.** Every admitted run has an entry. The limit is 256 per singer and take, is documented, and a further join gets
409.

**Cost.** Up to 3 KB more per singer in the record.

**Tests.** `RoomLimitTest.EveryAdmittedRunCanDeclareAndUnmute`, which takes over the size check of a test that asserted
the shared entry; `tests/repro/privacy/frames_refused_after_33_joins.py`.
