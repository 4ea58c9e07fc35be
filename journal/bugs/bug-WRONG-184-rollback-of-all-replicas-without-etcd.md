# WRONG-184: a rollback of all three replicas goes unnoticed without etcd (open)

**Found by.** The work on [WRONG-112](bug-WRONG-112-slow-clocks-hide-rollback.md), which covers this case only with an archive.

**Symptom.** All three stores start on copies from before an erasure, while none reaches etcd. They verify each other and serve the erased user, also after etcd has returned (simulated). Nothing tells the operator.

**Cause.** Three restarted replicas are a quorum. Only their last reports in etcd show newer disks, and a store that is already verified ignores its report.

**Why it is no limit.** etcd has the answer. Three restarted replicas could wait until they have read their reports, or until a recovery has replaced etcd.
That is not built: it changes the order in which a cluster starts and recovers, which needs the model and the fault runs.

**Workaround.** After restoring disks, start etcd before the stores, and repeat the deletions and erasures since the backup.

**Test.** `FormerDisk.RollbackOfEveryReplicaWithoutEtcdUndoesNoErasure`.
