# LOSS-222: a backup with `accept-data-loss` skipped the check for a rollback

**Found by.** A review of the manual, and then a tester on real processes.

**Symptom.** Disks were copied while the file existed, and restored after later writes. The stores served the older data although etcd had newer reports.

**Cause.** The file named no loss. `retire-former-disks` had the same mistake: a leftover one retired a later loss (part of SEC-268).

**Fix.** The file has the id of the loss, which the store checks against its report. An empty one names only a store's first loss. A store deletes `retire-former-disks` before it records a loss. [The rule and its cost](../take-store-unchecked-disks.md).

**Tests.** `UncheckedDisk.FileInABackupAcceptsNoSecondLoss`, `FormerDisk.RetirementFileIsDeletedBeforeALaterLossIsRecorded`, and two tests in `tests/regression/test_outdated_stores.py`.
