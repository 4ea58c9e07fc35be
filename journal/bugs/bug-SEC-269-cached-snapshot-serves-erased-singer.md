# SEC-269: after a rollback, a cached snapshot served an erased singer (fixed)

**Found by.** A review of the design, then shown on real processes.

**Symptom.** Ana was erased and a link was read. The disks were rolled back, and Ben was erased. The link still served Ben.

**Cause.** A take's version had the count of its erased members, which was 1 both times.

**Fix.** `TakeVersion` has the erased members' ids, as does the comparison of two replicas' states in a read.

**Cost.** None.

**Tests.** `RemovalApiTest.ACachedTakeIsNotServedWithAnotherErasureOfTheSameCount`.
