# LOSS-40: beside f00763d, other rooms' heartbeats renewed a replaced primary's lease

**Found by.** An independent tester of the fixes, mixer.

**Symptom.** In a rolling upgrade, a cut-off primary kept two rooms and lost three. Its links to mixers and stores returned before that to etcd. Over 1,000 acknowledged frames were not in the takes.

**Cause.** The fix of [LOSS-39](bug-LOSS-39-lease-beside-previous-successor.md) took a standby's heartbeats as proof that it had not taken over. Heartbeats are per peer, not per room.

**Fix and cost.** A standby must also accept an empty consent request with the primary's epoch, which f00763d answers. That is two more requests per renewal, only beside an earlier release.

**Remaining.** The answer compares epochs, not sequences. A cut-off standby that took over has the higher epoch, so a primary of f00763d that muted meanwhile accepts it. This is from reading the code, and has no test.

**Tests.** `SaveFenceTest.HeartbeatsOfThePreviousReleaseRenewNoLeaseWithoutItsConsent`, `tests/repro/history/lease_renewed_by_other_rooms_heartbeats.py`.
