# MISS-78: with two stores down, a relaunched app could not rejoin after drains of primaries

**Found by.** An independent tester of the fixes, mixer.

**Symptom.** The room's primary had been restarted with SIGTERM three times during the outage.

**Cause.** The fix of [MISS-77](bug-MISS-77-rejoin-refused-after-drains.md) lowered the count of dropped mixers after the standbys had been sent it, so each successor inherited one more.

**Fix and cost.** If two stores do not confirm the sequence, the primary sends its standbys the lowered count, which they accept at an equal sequence. That is one more sync per drop.
A confirmation that another event overtakes is still discarded, which errs towards refusing.

**Tests.** `SaveFenceTest.DrainedPrimariesDoNotPreventASecondJoinWithoutStores`, `tests/repro/history/rejoin_refused_after_primary_drains.py`.
