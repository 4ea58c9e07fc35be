# LOSS-218: replacing a store beside an older disk undid writes

**Found by.** A review of the manual, and then a tester on real processes.

**Symptom.** One store was down, a second was restored from a copy that its report could not reveal, and the third was replaced. A saved take got 404, a deleted one 200, and an erased user was served.

**Cause.** Three replicas with one empty were a quorum. That is right only if neither other disk has lost anything, and the stores only raised an alert.

**Fix.** A quorum of three has no empty store, so the group waits for the former disk or an accepted loss. [The rule and its cost](../take-store-unchecked-disks.md).

**Tests.** `HiddenRollback.ReplacementOfTheOtherCopyWaitsForItsFormerDisk`, `ReadQuorum.EmptyVoterNeverCounts`, and `QUORUM_HAS_EMPTY_STORE` in `models/disk_check.pml`.
