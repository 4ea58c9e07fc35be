# WRONG-103: one coordinator's clock rejected valid tickets (fixed)

**Found by.** An independent tester, takes.

**Symptom.** With one of three coordinators a day ahead, 4 and 6 of 12 new tickets ended with `CUCKOO_UNAUTHENTICATED`, for each further client too.

**Cause.** One 401 ended a first join, and the ticket's hash chooses the first coordinator.

**Fix.** After one 401, a join or command goes to the next coordinator. The 401 stands if a second coordinator confirms it, or if no other responds.
A leave is exempt, because it falls back on the upload token, and a silent coordinator would hide the 401 that starts that.

**Cost.** An invalid ticket takes one more request, or up to 5 s if all other coordinators are silent. Its command has an unknown outcome if the next coordinator is silent.

**Tests.** `CoordinatorPoolTest.OneCoordinatorAloneDoesNotRejectATicket`, `tests/repro/client/join_refused_by_one_coordinator_clock.py`.
