# LOSS-220: older disks gave definite answers after a loss of etcd

**Found by.** A review of the manual, and then a tester on real processes.

**Symptom.** etcd was lost, and the stores started on older copies. After the recovery they served the older data.

**Cause.** A missing report only caused a log line.

**Fix.** A missing report confirms nothing, and the store repeats that in its own reports until it counts. Intact disks cannot be told from older ones, so they wait for an operator too. [The rule and its cost](../take-store-unchecked-disks.md).

**Tests.** `UncheckedDisk.RecoveryOfALostEtcdHidesNoRollback` and `IntactDisksBesideALostEtcdNeedTheLossIds`.
