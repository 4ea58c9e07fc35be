# HANG-357: after the upgrade, a full object store refuses reads and deletions

**Found by.** A test of the guard with real processes. The guard caused it.

**Symptom.** In a cluster without `archive`, songs got 503, and deletions and erasures 504, so nothing could be deleted to make room.

**Cause.** Every request waited for the registration, which writes the identity and a claim. A song's deletion also needed the write of its note (WRONG-233).

**Fix.** While the cluster has no record and no take has moved, reads and deletions use the bucket that the guard is about to register. Only writes wait for the claim. The alert fires until the registration succeeds. A song's deletion continues without its note if that write fails.

**Tests.** `ArchiveGuardTest.AFullBucketOfAnEarlierReleaseAllowsReadsAndRemovals` and `SongLibraryTest.ADeletionNeedsNoFreeSpace`.

**A rest, found by a test that failed under AddressSanitizer.** If one coordinator had created the identity and could not write its claim, another's first miss got 503. Its confirmation now succeeds once the adoption has accepted the bucket for reads. `AFileOfKnownSizeIsServedWithoutTemporarySpace` now always meets that state.
