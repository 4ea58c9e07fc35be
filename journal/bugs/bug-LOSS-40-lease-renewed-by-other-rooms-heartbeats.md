# LOSS-40: beside f00763d, other rooms' heartbeats renewed a replaced primary's lease

**Found by.** An independent tester of the fixes, mixer.

**Symptom.** In a rolling upgrade, a cut-off primary kept two rooms and lost three. Its links to mixers and stores returned before that to etcd. Over 1,000 acknowledged frames were not in the takes.

**Cause.** The fix of [LOSS-39](bug-LOSS-39-lease-beside-previous-successor.md) took a standby's heartbeats as proof that it had not taken over. Heartbeats are per peer, not per room.

**Fix and cost.** A standby must also accept an empty consent request with the primary's epoch, which f00763d answers. That is two more requests per renewal, only beside an earlier release.

**A cut-off standby (fixed).** The answer compares epochs, not sequences. A cut-off standby that took over has the higher epoch, so a primary of f00763d that muted meanwhile accepts it.
A mixer whose takeover is unclaimed now gets no lease without etcd once a renewal has lacked that answer (`SaveFenceTest.CutOffStandbyGetsNoLeaseFromAPrimaryOfThePreviousRelease`). The cost is that one lost answer stops its saving until etcd returns.

**Remaining.** A standby that missed a mute, and takes over without etcd while a mixer of f00763d answers, fails no renewal (`SaveFenceTest.ExpectedFailureLoss33OutdatedStandbyReachesThePreviousRelease`).
Of the requests that a standby of f00763d answers, only a veto depends on its sequence. That needs a revision above those that it has consented to, and makes it refuse the revision afterwards.

**Tests.** `SaveFenceTest.HeartbeatsOfThePreviousReleaseRenewNoLeaseWithoutItsConsent`, `tests/repro/history/lease_renewed_by_other_rooms_heartbeats.py`.

**Outcome.** Fixed. The lease is gone, and [capture fences](../capture-fences.md) do not depend on any mixer's answer. Test: `OutdatedStandbyTest.SavesNoMutedFrameAfterItsTakeover`.
