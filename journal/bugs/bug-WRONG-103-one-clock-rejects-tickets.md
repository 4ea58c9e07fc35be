# WRONG-103: one coordinator's clock rejected valid tickets (fixed)

**Found by.** An independent tester, takes.

**Symptom.** With one of three coordinators a day ahead, 4 and 6 of 12 new tickets ended with `CUCKOO_UNAUTHENTICATED`, for each further client too.

**Cause.** One 401 ended a first join, and the ticket's hash chooses the first coordinator.

**Fix.** After one 401, a join goes to the next coordinator. The 401 stands if a second coordinator confirms it, or if no other responds.

**Cost.** An invalid ticket takes one more request, or up to 5 s if all other coordinators are silent.

**Regressions.** An independent tester found two. A proxy's 502 counted as a coordinator that had accepted the ticket, so an expired one was never reported; now only an API error counts (`expired_ticket_never_ends_session.py`).
Confirming commands too gave 10 of 12 an unknown outcome beside a dead coordinator, against 4 of 12, so that is undone.

**Still open.** A command that fails over to the coordinator with the wrong clock gets one 401, and its retry goes to the next. `CoordinatorPoolTest.OneCoordinatorAloneShouldNotRejectACommandsTicket` is the expected failure.

**Tests.** `CoordinatorPoolTest.OneCoordinatorAloneDoesNotRejectATicket`, `tests/repro/client/join_refused_by_one_coordinator_clock.py`.

## Outcome

For a command, a coordinator checks only the ticket's signature. The primary checks the expiry, by the earlier of its own clock and the coordinator's, so one
wrong clock refuses no valid ticket even if it is the primary's. A slow clock extends a ticket, but only for a user who has a seat. A first version used the median of the mixers' clocks, which the fix of WRONG-101 deleted. The cost: an expired ticket's command reaches the primary, within the rate limits, and gets `not_found` if the room has closed.
Joins keep their second opinion, because a join can place a lost room again before any primary exists.
Test: `OutageTest.OneWrongClockDoesNotExpireACommandsTicket`.
