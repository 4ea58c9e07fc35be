# MISS-77: with two stores down, a relaunched app could not rejoin after drains

**Found by.** An independent tester of the fixes, mixer.

**Symptom.** Two standbys had been restarted with SIGTERM during the outage.

**Cause.** The [save lease](bug-LOSS-33-former-primary-saves.md). Every mixer that left the placement counted as one that may still save.

**Fix and cost.** The primary asks each, and does not count one that has released the room. That is one request. Standbys at first learned of it only with the next event ([MISS-78](bug-MISS-78-rejoin-refused-after-primary-drains.md)).

**Tests.** `SaveFenceTest.DrainedStandbyDoesNotPreventASecondJoinWithoutStores`, `tests/repro/history/rejoin_refused_after_drains.py`.
