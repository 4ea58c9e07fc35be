# LOSS-217: a timer of two minutes made an app delete its spool (fixed)

**Found by.** A review of the design, then shown on real processes.

**Symptom.** A take that the stores knew only from an upload answered further uploads with 409 for two minutes, and then with 403.

**Cause.** Each coordinator gave up waiting for a mixer's description after that time.

**Fix.** The timer is gone. A capture proof supplies the description, and without one the upload gets 503 until the 7 days are over. See [the rule](../final-refusals.md).

**Tests.** `FinalRefusalTest.TakeWithoutADescriptionRefusesNothingUntilTheUploadPeriodEnds` and `ProofDescribesATakeThatTheStoresKnowOnlyFromUploads`.
