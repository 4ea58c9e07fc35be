# LOSS-19: a delayed mute, or an unmute after the seal, lost sung frames

**Found by.** Independent testers, request history (seen once) and known bugs (from reading)

**Symptom.** An online singer gave up 117 frames from before a mute that had waited 3 s for etcd. An offline singer who
was unmuted after the seal could upload nothing from then on.

**Cause.** A capture window ended 300 ms after the mute was decided, but the singer is heard until it is announced.
Windows did not change after the seal.

**Fix.** A mute, removal or forced leave is dated to its expected announcement. If the commit is over 100 ms late, or
far too early, the primary writes it again, as it does a position. SEC-5 covers the unmute.

**Cost.** While etcd changes its latency, such a command takes up to two more commits. It needs the standbys' consent.

**Tests.** `TakeEndTest.WindowEndsWithTheAnnouncementOfADelayedMute`,
`UploadPermissionTest.MuteAndUnmuteAfterTheSealApplyAtOnceAndOutlastTheRoom`.

**Rejected and remaining.** A correction after the announcement would race the singer's upload, whose refusal is final.
A first version asked the standbys for no consent, so a successor had to keep the tick of a mute
that was never announced (`TakeEndTest.SuccessorDatesAnUnannouncedMuteAgain`). That remains only in the cases of WRONG-25.
