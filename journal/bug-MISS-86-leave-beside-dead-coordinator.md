# MISS-86: a leave with an expired ticket fails beside a dead coordinator (open)

**Found by.** An independent tester of the fixes, client.

**Symptom.** With one coordinator silent or behind a proxy's 502, the leave ends after 10 s with `CUCKOO_UNKNOWN_OUTCOME`, and the seat stays taken for 60 s.

**Cause.** A 401 moves the next call to the next coordinator, which can be the dead one. That call's 401 then has an unknown outcome, and the leave falls back on the upload token only after a plain 401.

**Fix.** Not attempted. The leave could fall back after any failed attempt.

**Test.** `CoordinatorPoolTest.ARetryBesideADeadCoordinatorShouldReportAnExpiredTicket` is the expected failure.
