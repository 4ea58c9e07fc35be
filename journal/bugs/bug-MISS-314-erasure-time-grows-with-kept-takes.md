# MISS-314: an erasure took 7 s for a user with 60 played takes

**Found by.** A tester of sharing, on real processes.

**Symptom.** Each take with kept renditions added 90 ms, with a bucket that answers in 20 ms.

**Cause.** The takes were cleaned one after another, and only after the other steps.

**Fix.** Sixteen are cleaned at once, while the erasure waits for the stores to record etcd's revision. On a loaded machine, the erasure then took 1.8 and 2.4 s, and 1.1 s without kept files (measured).

**Cost.** More concurrent requests to the object store.

**Tests.** `ThreadedRenditionApiTest.AnErasureCleansTheUsersTakesConcurrently`.
