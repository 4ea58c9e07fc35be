# WRONG-111: a disk that was given up brings an erased user back

**Found by.** A review of the archive's rules for old disks.

**Symptom.** An operator accepts the loss of a group's newer disks, and with them of a take that the archive had not copied. A user of that take is erased, and the erasure
is complete. One of the newer disks is then started. The take returns with that user's audio. The same happens without an archive.

**Cause.** An erasure is recorded per take, and no running node knew this one.

**Fix.** Each start with `accept-data-loss` records a random id with the store's node id. Polls and the reports in etcd spread these, and every disk keeps them. A disk
that lacks a loss of its own store was given up: the store serves nothing until an operator creates `readmit-disk`, and its message says to repeat the erasures.
A new disk adopts the losses until it first counts in a quorum, so a replacement needs no new step.
The first version also refused a backup of the accepting disk, which the archive's random faults restore. So a loss records that disk's version, and its earlier copies join.

A restarted store cannot know at once, so it passes on no take before a verified replica of the group, or two replicas, have answered a poll. It could not be in a quorum without those.

| Rejected option | Against |
|---|---|
| A record per user in the bucket, with the erasure's time, which reads and archivers check | It keeps the hash of every erased user id for good, which today leaves the stores and the bucket. It would destroy later takes of that user on the evidence of clocks |
| Refuse such a disk for good | It discards saved takes that the operator has just recovered |
| Say in each erasure's answer that a loss was accepted | It needs the same record, marks every later erasure, and the user still returns unannounced |
| Recognize the disk by its process number or disk id | An ordinary rollback or replacement looks the same |

**Not covered.** A loss that an earlier version accepted has no record. Neither has a replacement without `accept-data-loss`, whose case is in `docs/limits.md`.
If all replicas return to given-up disks while etcd is unreachable or has lost their reports, no running node knows of the loss.
By reasoning only, a former replica that was down during the loss can also hand over a take that an erasure missed. No test shows these three.

**Tests.** `ArchiveErasure.CoversATakeOnADiskThatWasGivenUpAndReturns`, `Trust.AbandonedDisk*` and `Trust.ReplacementAfterAnAcceptedLossNeedsNoReadmission`.
