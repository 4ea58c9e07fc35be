# MISS-79: upgraded mixers count stores of f00763d as down (fixed)

**Found by.** An independent tester of the fixes, mixer.

**Symptom.** The mixers were upgraded before the stores, against the documented order. After a standby's crash a relaunched app could not rejoin, and without etcd nothing was saved. Clients kept the frames.

**Cause.** Stores of f00763d keep no sequence numbers, so they give no vote for the [save lease](bug-LOSS-33-former-primary-saves.md).

**Why it is open.** No fix was tried. Counting their refusal as a vote would let both sides of a partition count the same store, which loses frames. Upgrading the stores ends it.

**Tests.** The expected failure `SaveFenceTest.ExpectedFailureMiss79StoresOfThePreviousReleaseGiveNoLease`, and `tests/repro/history/lease_beside_previous_stores.py`, which needs f00763d.

**Outcome.** Gone with the lease ([capture fences](../capture-fences.md)). Stores of another protocol version are refused.
