# WRONG-56: a take that relaunched apps continued listed no holes

**Found by.** An independent tester of the fixes, rooms.

**Symptom.** After all mixers restarted, 1,112 positions were played, 382 stored and none listed as holes.

**Cause.** The fix of LOSS-4 counts a recovered take as abandoned unless an earlier run of an app returns.

**Fix.** Any run that saves frames of the take continues it.

**Cost.** Such a take includes the outage, as holes.

**Tests.** `RecordTest.RelaunchedAppThatSavesFramesContinuesARecoveredTake`; `tests/repro/mixer/continued_take_has_no_holes.py`.
