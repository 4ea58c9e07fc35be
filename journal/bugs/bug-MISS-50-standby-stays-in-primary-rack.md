# MISS-50: a standby stayed in the new primary's rack

**Found by.** An independent tester, recorded histories.

**Symptom.** After a failover, a room kept such a standby for good.

**Cause.** Standbys are chosen outside the first primary's rack, and can share one with each other. `plan_placement` kept every standby
that worked.

**Fix.** It replaces a standby in its own rack once the room has another working one, no member's link is down, and a peer has space.

**Cost.** One more placement after such a failover.

**Tests.** `Admission.StandbysLeaveTheRackOfANewPrimary`, `tests/repro/history/standby_stays_in_primary_rack.py`.
