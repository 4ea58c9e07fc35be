# MISS-358: the object store's registration needs the stores' quorums

**Found by.** A test of the guard with real processes. The guard caused it. It is open.

**Cause.** Before the first registration, the guard asks every group whether a take has moved. If one has, ab3e1213 has lost its record with etcd, and this bucket can be the wrong one (WRONG-243).

**Next step.** Record in the placement map that no take has moved, once all groups have said so. Skipping the question could register an empty mount point.

**Test.** `ArchiveGuardTest.TheFirstSongNeedsNoQuorumOfStores`, an expected failure.
