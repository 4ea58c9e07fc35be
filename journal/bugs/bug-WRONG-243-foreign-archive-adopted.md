# WRONG-243: another cluster's archive is adopted after a recovery

**Found by.** A review of the design.

**Symptom.** After a loss of etcd, lists are empty and erasures complete, while the real archive keeps the voice.

**Cause.** Only etcd had the archive's id.

**Fix.** The record is in the placement map, which the stores keep on disk. If takes have moved and no record exists, the coordinators wait for the operator.

**Cost.** That wait, if etcd is lost before this release has run.

**Tests.** `ArchiveGuardTest.ARecoveryKeepsRefusingAnotherClustersArchive` and `WaitsForAnOperatorIfTakesHaveMovedAndNoRecordExists`.
