# LOSS-354: archiving that resumes copies no earlier take

**Found by.** A test of the guard with real processes.

**Symptom.** After the runbook's steps to stop archiving, `archive` was set again. Only new takes were copied, `verify` passed, and a restore lacked the earlier ones.

**Cause.** The comparison with the bucket ran once per registration and location, and neither had changed.

**Fix.** Each archiver repeats the comparison of its groups after its start and once a day, at up to 20 takes a second, from a random group. A name that changes with each claim would have compared all takes at full speed in each rolling restart.

**Cost.** Up to 2 LIST and 2 PUT requests and a write of its state per plain take and pass (counted in the code). A pass takes longer than a day beyond 1.7 million takes per coordinator.

**Tests.** `RepeatedComparison.CopiesEarlierTakesWhenArchivingResumes`, and `VisitsEachTakeOnceAndAtMostTwentyASecond`, which replaces the assertion that a restart compares nothing.
