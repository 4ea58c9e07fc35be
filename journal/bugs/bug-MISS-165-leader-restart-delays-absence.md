# MISS-165: a restart of the placement leader delays a dead store's absence (open)

**Found by.** Comparing the known issues with their tests. This test had the id HANG-23, whose row described another symptom.

**Symptom.** A store dies, and the store that maintains the placement map restarts 3 s later. The dead one is still present 16 s after its death, and absent by 20 s (simulated), against the promised 15 s.

**Cause.** The new leader counts the silence from its own first observation, unless the dead store's lease has already expired. [HANG-23](bug-HANG-23-store-restart.md) has the cases that were fixed.

**Test.** `Placement.LeaderRestartWithinADeadStoresLeaseDelaysItsAbsence`.
