# SEC-21: one peer of f00763d let an upgraded standby save a muted singer

**Found by.** An independent tester of the fixes, mixer.

**Symptom.** A room's three mixers were upgraded, and a fourth was not. A standby, two stores and a singer were cut off, and the primary muted the singer. Once the mixers' links had returned, the standby saved 10 s from after the mute.

**Cause.** Beside any earlier peer, the consent of [LOSS-40](bug-LOSS-40-lease-renewed-by-other-rooms-heartbeats.md) replaced the request for the other mixers' sequence numbers, and it compares only epochs.

**Fix and cost.** A renewal asks for both, which is two more requests beside an earlier release. That entry's rule for a cut-off standby applies too.

**Tests.** `SaveFenceTest.UpgradedMixerReportsItsSequenceBesideThePreviousRelease`, `tests/repro/history/lease_beside_unrelated_previous_peer.py`. The first version of the test passed without the fix, because its stores knew of the mute.
