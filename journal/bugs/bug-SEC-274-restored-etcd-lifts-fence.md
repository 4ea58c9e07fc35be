# SEC-274: a restored etcd let a former primary lift a confirmed mute

**Found by.** A review of the journal, and then a tester on real processes.

**Symptom.** The stores lost etcd, and it was copied. The primary was cut off, its successor muted a singer, and etcd was restored. The former primary lifted the fence, and the take had 870 muted frames.

**Cause.** The stores could not tell a fence whose command had committed from one whose command never would. Only etcd knew, and the check against the stores' revisions passes a backup from after they lost it.

**Fix.** Before a command that ends a capture is answered, two stores record its fence as committed. They refuse that number afterwards, and a mixer writes the record's next number before it lifts or uses a fence.
A mixer that is refused reads the record, and requires a recovery if etcd lacks the number. Lifting no fence across an unverified period was rejected: a harmless restart of etcd could then hold a singer's frames for good.

**Cost.** The answer to a mute, removal, leave or second join waits for a second sync of two stores, and is `unknown_outcome` without it. The announcement does not wait. A lift costs one more sync.

**Not covered.** A lift whose mixer is paused between the stores' answer and its commit, for as long as the mute and the restore take. `models/save_fence.pml` has no restores.

**Tests.** `SaveFenceTest.CutOffPrimaryLiftsNoConfirmedFenceOnABackupThatNoStoreCanDetect`.
