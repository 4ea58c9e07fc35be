# WRONG-76: rooms were refused while the status named no reason

**Found by.** An independent tester, coordinator.

**Symptom.** For about 6 s after a mixer of a full cluster restarted, rooms got `no_capacity` and the status had no `refusal_reason`
(`tests/repro/operator/status_hides_refusal_for_excess.py`).

**Cause.** The fix of MISS-3 for racks added a reason to refuse, `are_free_seats_needed`, which the status did not apply.

**Fix.** The status calls the same function.

**Cost.** One more pass over the mixers per status.

**Test.** `StatusTest.NamesTheSeatsThatAreKeptForAnotherMixersExcess`.
