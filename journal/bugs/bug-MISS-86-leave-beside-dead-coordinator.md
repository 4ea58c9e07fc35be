# MISS-86: a leave with an expired ticket fails beside a dead coordinator (fixed)

**Found by.** An independent tester of the fixes, client.

**Symptom.** With one coordinator silent or behind a proxy's 502, the leave ends after 10 s with `CUCKOO_UNKNOWN_OUTCOME`, and the seat stays taken for 60 s.

**Cause.** A 401 moves the next call to the next coordinator, which can be the dead one. That call's 401 then has an unknown outcome, and the leave falls back on the upload token only after a plain 401.

**Fix.** Not attempted. The leave could fall back after any failed attempt.

**Test.** `CoordinatorPoolTest.ARetryBesideADeadCoordinatorShouldReportAnExpiredTicket` is the expected failure.

## Outcome

A command's 401 now comes from the primary (WRONG-103), so the next call stays at the coordinator that delivered it. That call gets a plain 401, and the leave falls back on the upload token.
A command whose first attempt went to the dead coordinator still has an unknown outcome, which is true.
Tests: `CoordinatorPoolTest.ARetryBesideADeadCoordinatorReportsAnExpiredTicket`, `OutageTest.LeaveWithAnExpiredTicketFreesTheSeatBesideASilentCoordinator`.
