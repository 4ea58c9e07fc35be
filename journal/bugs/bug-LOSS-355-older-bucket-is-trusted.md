# LOSS-355: an older bucket at the same location is never compared

**Found by.** A test of the guard with real processes.

**Symptom.** `objects_dir` was restored from a backup that had the current claim. Later takes and an erasure never reached it, so a restore lost the takes and served the erased user.

**Cause.** That of [LOSS-354](bug-LOSS-354-resumed-archive-stays-empty.md).

**Fix.** The same. The daily pass covers a restore without a restart. The runbook names `new` for a pass at full speed. Takes that the stores no longer know remain [SEC-353](bug-SEC-353-removal-after-copy-of-bucket.md).

**Tests.** `RepeatedComparison.RepairsAnOlderBucketAtTheSameLocationAtAStartOrWithinADay`.
