# WRONG-105: a weak tag in `If-Match` hid the same strong tag

**Found by.** A tester's lead; confirmed by a developer, clients

**Symptom.** `If-Match: W/"x", "x"` got 412 for the ETag `"x"` (A16).

**Cause.** Only the first occurrence of the ETag in the list was examined.

**Fix.** Every occurrence is examined. This has no cost.

**Tests.** `RevisionDownloadTest.PreconditionsAreEvaluatedBeforeTheRange`.
