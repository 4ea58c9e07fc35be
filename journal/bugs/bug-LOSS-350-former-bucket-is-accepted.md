# LOSS-350: a coordinator that missed the change of the bucket moves takes into the former one

**Found by.** A second operator tester.

**Symptom.** It returns with the former `s3_url`, and the takes of its share get `data_loss` on the others.

**Cause.** A copy of a bucket has the same identity, so both passed the check.

**Fix.** Each coordinator that starts writes a random claim to its bucket and registers it. A bucket without the registered claim is refused. See [the guard](../archive-guard.md).

**Cost.** One small object and one update of the placement map per start. A backup of the bucket needs the operator's `new`.

**Tests.** `ArchiveGuardTest.RefusesTheFormerBucketOnceItsCopyIsInUse`.
