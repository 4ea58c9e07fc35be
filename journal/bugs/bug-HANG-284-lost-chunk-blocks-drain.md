# HANG-284: one corrupt chunk blocked drains and `check-restart`

**Found by.** A review of the runbook, and then a tester on real processes.

**Symptom.** With one chunk corrupt on all three stores, they stayed `catching_up`, and a drain waited without a cause.

**Cause.** A take that no repair can complete counted as a repair in progress.

**Fix.** A store reports such a take as damaged and not as incomplete, so its group moves. A former replica still keeps its copy, and the drain fails with the id of the take. The alert for incomplete takes still counts it.

**Tests.** `LastCopy.ChunkThatNoStoreHasIntactDelaysNoMoveAndIsNamedByTheDrain`.
