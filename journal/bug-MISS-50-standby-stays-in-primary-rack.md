# MISS-50: a standby stays in the new primary's rack (open)

**Found by.** An independent tester, recorded histories.

**Symptom.** After a failover, a room keeps such a standby for good.

**Cause.** Standbys are chosen outside the first primary's rack, and can share one with each other.

**Fix.** None tried.

**Tests.** `tests/repro/history/standby_stays_in_primary_rack.py` fails.
