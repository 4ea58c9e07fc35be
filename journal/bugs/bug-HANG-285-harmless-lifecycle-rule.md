# HANG-285: a harmless lifecycle rule stops erasures and archiving

**Found by.** A review of the dependencies.

**Symptom.** A rule for another prefix, or for delete markers, gives every erasure 504.

**Cause.** The check ignored filters, and matched any `Expiration`.

**Fix.** A rule counts only if it can match an object without tags under the cluster's `archive/`, and expires or moves current objects.

**Cost.** None.

**Tests.** `LifecycleRules.AreRefusedOnlyIfTheyCanAffectAnArchivedObject`.
