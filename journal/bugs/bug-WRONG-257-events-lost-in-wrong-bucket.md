# WRONG-257: a wrong `objects_dir` gives `events_lost`

**Found by.** Reading the code.

**Symptom.** A coordinator with another bucket reports archived events as lost.

**Cause.** A missing object was taken for a loss, whichever bucket lacked it.

**Fix.** The event archive gets the guard's store, which turns that answer into `unavailable`.

**Cost.** One shared GET per written object.

**Tests.** `ArchiveGuardTest.WithoutAnArchiveRefusesAnotherBucketOnceOneIsUsed`, for the guard's answer. No test fills etcd with the 500,000 events after which a whole coordinator reads such an object.
