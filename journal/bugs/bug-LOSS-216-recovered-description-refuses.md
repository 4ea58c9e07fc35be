# LOSS-216: after a recovery, an app deleted the only copy of a voice (fixed)

**Found by.** A review of the design, then shown on real processes.

**Symptom.** A singer joined or was unmuted while the stores were paused. The mixers and etcd were then lost. The upload got 403 or `refused_ranges`, and the app deleted its frames.

**Cause.** The description that the stores had assembled counted as complete.

**Fix.** The upload's capture proof adds the missing window. Without one, a frame after the last known window is neither saved nor refused. See [the rule](../final-refusals.md).
The upload token now has the member's id, so an erased user still gets 403.

**Changed tests.** Three tests of `UploadPermissionTest` expected `refused_ranges` after a mute in such a take, which is this bug if an unmute was lost. They now expect 503 or 504, and that the stem has no muted frame.

**Tests.** `FinalRefusalTest.SingerWhoseJoinNoStoreKnowsIsAcceptedWithAProofAndWaitsWithout` and `UnheardTakeTest.UnmuteThatNoStoreKnowsLosesNoFrame`.
