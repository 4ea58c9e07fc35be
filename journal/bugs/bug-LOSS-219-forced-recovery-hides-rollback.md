# LOSS-219: `cluster recover --force` discarded the evidence of a rollback

**Found by.** A review of the manual, and then a tester on real processes.

**Symptom.** With etcd intact, the command started just before three stores on older copies. They then served the older data.

**Cause.** The recovery deleted every key that no earlier bug had exempted, the stores' reports included.

**Fix.** It deletes only listed prefixes. It keeps the reports, and marks them as confirming no disk, because etcd may be a backup. [The rule and its cost](../take-store-unchecked-disks.md).

**Tests.** `UncheckedDisk.RecoveryOfAnIntactEtcdHidesNoRollback`, `RecoveryOfARestoredEtcdHidesNoRollback` and `ClusterRecovery.DeletesOnlyDisposableKeys`.
