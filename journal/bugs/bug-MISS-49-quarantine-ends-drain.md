# MISS-49: a corrupt index ended a drain

**Found by.** An independent tester of the fixes, placement and decoder.

**Symptom.** A drained store restarted with a corrupt index, and got 192 groups back on its failing disk.

**Cause.** The fix of MISS-29 ends a drain at a new disk id, which a quarantine also makes.

**Fix.** The drain stays while the store has quarantined files.

**Cost.** None.

**Tests.** `Placement.QuarantineDoesNotEndADrain`; `tests/repro/operator/corrupt_index_ends_drain.py`.
