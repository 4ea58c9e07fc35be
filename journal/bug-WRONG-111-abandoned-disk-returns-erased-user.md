# WRONG-111: a disk that was given up brings an erased user back

**Found by.** A review of the archive's rules for old disks.

**Symptom.** An operator accepts the loss of a group's newer disks, and with them of a take that the archive had not copied. A user of that take is erased, and the erasure
is complete. One of the newer disks is then started. The take returns with that user's audio. The same happens without an archive.

**Cause.** An erasure is recorded per take, and no running node knew this one.

**Options.** Neither is built.

| Option | Against |
|---|---|
| A record per user in the bucket, with the erasure's time, which reads and archivers check | It keeps the hash of every erased user id for good, which today leaves the stores and the bucket. It would destroy later takes of that user on the evidence of clocks |
| Refuse a disk from before an accepted loss | It discards saved takes that the operator has just recovered |

**Workaround.** Repeat the erasures since the loss after starting such a disk, as the runbook says.

**Test.** `ArchiveErasure.CoversATakeOnADiskThatWasGivenUpAndReturns`, an expected failure, which also checks the workaround.
