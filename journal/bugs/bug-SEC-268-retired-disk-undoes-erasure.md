# SEC-268: a disk that returned after its retirement undid a complete erasure (fixed)

**Found by.** A review of the design, then shown on real processes.

**Symptom.** After `retire-former-disks` and a complete erasure, a former disk was readmitted or merely started. Its take was served with the erased user.

**Cause.** No running store knew the take, and the cluster kept no list of erased users.

**Fix.** The replicas that receive the take apply [the record by subject](../erasure-by-subject.md) before they store it.

**Cost.** See that entry.

**Tests.** `ErasureRecord.CoversATakeOnAReadmittedDisk` and `FormerDisk.*`.
