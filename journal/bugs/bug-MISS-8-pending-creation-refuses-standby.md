# MISS-8: a gap of 6.3 s when two mixers of a new room died

**Found by.** The simulator, seed 30009059.

**How it showed.** The room's third mixer did not hold it, so the room had to be placed again.

**Cause.** That mixer had been offered the same room, and refused the standby role while its own write waited for a slow
etcd.

**Fix.** Another mixer's committed record shows that the write has lost, so the mixer drops its attempt and becomes the
standby.

**Cost.** None.

**Tests.** `Admission.LoserOfACreationRaceIsAStandbyBeforeItsWriteFails`.

**Failed attempts.** The seed's workload was tried as a regression file, and not kept. It has no gap now, but fails that
suite's command limit of 1 s with 1,510 ms; its etcd syncs take 1.4 and 2 s.
