# MISS-85: a recovered room waits a second time for a vanished singer (open)

**Found by.** An independent tester, takes.

**Symptom.** A singer's app was killed and the take stopped. 17 s later the room's three mixers died. The take finished 48 s after its stop, against a promise of 30 (S2).

**Cause.** The 20 s are counted in the mixers' memory, while the stores are writable and the singer is silent. A room that is placed again starts at 0.

**Why it stays.** No fix was tried. The new primary cannot tell this singer from one who was connected and saving a backlog until the mixers died, and whose frames the first revision must have (S3).
Recording the silence in etcd would separate them, but in this run the room was placed again only after 28 s.

**Tests.** `TakeEndTest.ExpectedFailureMiss85GracePeriodRestartsAfterARecovery`, `tests/repro/history/grace_period_restarts_after_recovery.py`.
