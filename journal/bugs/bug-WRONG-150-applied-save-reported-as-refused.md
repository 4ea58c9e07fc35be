# WRONG-150: a save that readers have seen gets 404

**Symptom.** A mix is saved while its take is deleted. Readers get the new mix, and then the save gets 404, as if it had been refused. [Run 5](../release-check-archive.md) had it twice (measured). No read after the deletion returned anything.

**Cause.** A save reads the take again after its write, and passed on that read's error.

**Fix.** Once the mix is written, that is `unknown_outcome`, and the repeated request gets 404.

**Test.** `ArchivedAnnotations.ASaveThatWasReadBeforeADeletionIsNotReportedAsRefused`.
