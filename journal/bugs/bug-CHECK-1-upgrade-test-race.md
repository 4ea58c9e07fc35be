# CHECK-1: the upgrade test failed one run in three

**Found by.** Repeated runs of the test suite

**Symptom.** `python.RealProcess.upgrade` timed out in 14 of 40 runs once its fixture was over 4 hours old.

**Cause.** The fixture's open take had grown past the position limit (LOSS-4), so the room stopped it by itself. The
test's own stop then got 409 until the timeout.

**Fix.** The test accepts 409, because either stop is right, and then requires a stopped room. It also downloads that
take's stems and mix, and requires that they end with the last saved frame. The fixture keeps its age.

**Cost.** None.

**Tests.** `python.RealProcess.upgrade` passed 40 of 40 runs: 10 each at fixture ages of 1 hour, 13 hours, 8 days and
400 days, set by a preloaded library that offsets the processes' wall clock.
