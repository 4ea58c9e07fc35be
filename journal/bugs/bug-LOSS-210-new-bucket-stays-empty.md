# LOSS-210: earlier takes are not copied to a new bucket

**Found by.** The operator tester.

**Symptom.** After `new` in etcd, the takes that the first bucket had are not copied, and a restore loses them.

**Cause.** A take's progress on the stores kept it out of the queue, whichever bucket it was made in.

**Fix.** `BucketComparison` copies every take with progress again, once for each registration and location of the bucket. Naming the bucket in the progress would have missed a copy with the same identity. See [the guard](../archive-guard.md).

**Cost.** One pass over the takes that the stores know after each change of the bucket, and once after the upgrade.

**Tests.** `ArchiveBucketChange.GivesTheNewBucketAllThatTheStoresHave`.
