# WRONG-181: a leftover `retire-former-disks` retires a new loss (fixed)

**Found by.** A review of the second fix of [WRONG-111](bug-WRONG-111-abandoned-disk-returns-erased-user.md).

**Symptom.** The stores that accept a loss still have the file, because they never became ready, or because their backups were taken during the upgrade. Erasures are then complete at once, although nobody has dealt with the disks that were given up (simulated).

**Cause.** A start recorded its loss, and then retired every loss.

**Fix.** A start that accepts a loss retires none. The runbook asks for the file only once every store is up.

**Test.** `FormerDisk.LeftoverRetirementFileDoesNotCoverALossOfTheSameStart`.
