# HANG-46: a longer route blocked resends for good

**Found by.** Random seeds 51004386 and 51006761; traced by a developer

**Symptom.** A singer's delay rose by 45 ms. Its declaration and lost frames were never sent, so the take waited 15 minutes.

**Cause.** The controller takes a constant delay for a longer route only once the delivered rate has fallen to its limit. A stream to a standby ignores
the limit, so the delay counted as a queue for good, and a queue suspends resends.

**Fix.** After six backoffs, a constant delay without steady loss is a longer route at any rate.

**Cost.** Resends still wait about 4 s for that.

**Tests.** `CongestionControllerTest.AcceptsALongerRouteAlthoughASecondStreamIgnoresTheLimit`. Both seeds pass.
