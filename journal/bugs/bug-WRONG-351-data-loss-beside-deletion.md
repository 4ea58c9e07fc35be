# WRONG-351: a read that overlaps a deletion gets `data_loss`

**Found by.** The history checker, once, on a busy MinIO.

**Symptom.** 500 with "has moved to the archive, which does not have it".

**Cause.** A list is no snapshot, so it can miss both the tombstone and the revisions, and that error was not retried. The test reproduces that answer with a scripted list; the real overlap did not repeat.

**Fix.** A take that should exist is listed a second time. The tombstone precedes the purge, so that list has it.

**Cost.** None.

**Tests.** `ArchiveDamage.AListThatOverlapsADeletionIsNoLoss`.
