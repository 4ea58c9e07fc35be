# HANG-334: one app's retries kept a recovered take from being sealed (fixed)

**Found by.** An independent tester of the fix of LOSS-136, which caused it.

**Symptom.** A singer was muted while offline, and the mixers and etcd were then lost. The whole take got 503 for as long as her app retried.

**Cause.** Each retry had frames that could not be decided, and wrote her proof and her other frames again. The stores seal an orphaned take only once it is idle.

**Fix.** Before the seal, such a request writes only if no store knows the take.

**Test.** `FinalRefusalTest.RetriesOfUndecidedFramesDoNotPreventTheSeal`.
