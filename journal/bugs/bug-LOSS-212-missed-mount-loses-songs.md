# LOSS-212: a missed mount of `objects_dir` loses songs

**Found by.** The operator tester.

**Symptom.** A stored song gets 404, a rendition lacks its backing, and a song that got 201 is gone once the mount is back.

**Cause.** Songs, renditions and events used the object store directly, and only a cluster with `archive` had an identity.

**Fix.** Every coordinator has the guard, and hands out only guarded stores. A cluster without an archive registers its object store at the first write, or at the first start if it has objects. See [the guard](../archive-guard.md).

**Cost.** A song's write and a missing object cost one more shared GET. After the upgrade, songs wait for the stores' quorum until the object store is registered.

**Tests.** `ArchiveGuardTest.WithoutAnArchiveRefusesAnotherBucketOnceOneIsUsed`, and `test_empty_mount_point_is_not_taken_for_the_object_store`.
