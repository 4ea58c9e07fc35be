# MISS-356: a coordinator's first deletion needs etcd

**Found by.** A test of the guard with real processes. The guard caused it.

**Symptom.** While etcd was down, a coordinator with an empty object store or none answered deletions of takes with 504, and the list of songs with 503.

**Cause.** It left its first read of the object store's record to the first request that needed it.

**Fix.** Every coordinator reads the record at its start, and repeats that until it succeeds. The placement map alone would not do, because ab3e1213 keeps its record in an etcd key.

**Cost.** Three reads of etcd and up to two requests to the bucket per start.

**Tests.** `ArchiveGuardTest.TheFirstReadAndRemovalWithAnEmptyBucketOrNoneNeedNoEtcd`.

**A second cause of the same 504.** An object store that was given up with `new` returned with a recovery of etcd, because a coordinator without one left the record in the placement map. It now clears the record and deletes the key, within 5 s. `ArchiveGuardTest.AnObjectStoreThatWasGivenUpDoesNotReturnWithARecovery` tests that.
