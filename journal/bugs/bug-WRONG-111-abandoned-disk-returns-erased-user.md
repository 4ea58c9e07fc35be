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

**What that left.** Tests showed three more ways for such a take to return: from a former replica that was down during the loss, from a disk that 3f11dee7 gave up
(it cleared its flag once the store was verified, so there is no trace), and from all given-up disks at once while etcd is down.

**Second fix.** In each, the wrong answer is the erasure's `is_complete`: no running node can know what an absent disk has. So an erasure is incomplete while a store of its listing's quorum
knows of a loss that no operator has retired. The file `retire-former-disks` adds an entry under the complement of each loss's id, so the losses still merge as a set.
A disk of an earlier release records loss 1 at its first start, so the upgrade has that step too. The option was first rejected for marking every later erasure, which the retirement ends.

| Rejected option | Against |
|---|---|
| Stop every disk that lacks any loss and has takes of other groups | The store can get those groups back before it hears of the loss. It covers only the first case |
| A loss per upgraded disk, which gives up its store's other disks | 200 entries in each poll and report, and it misses former replicas |
| A restart of all replicas waits for etcd | A lost etcd has no reports either |
| Read the losses from the reports in etcd | A group can be verified before its stores have reported |

**Not covered.** A replacement without `accept-data-loss` is in `docs/limits.md`. A disk that returns after its retirement is stopped only by the first fix.

**Tests.** `ArchiveErasure.CoversATakeOnADiskThatWasGivenUpAndReturns`, `Trust.AbandonedDisk*`, `FormerDisk.*`, `TakeApiTest.ErasureIsIncompleteFromAnAcceptedLoss*` and `Trust.ReplacementAfterAnAcceptedLossNeedsNoReadmission`.
