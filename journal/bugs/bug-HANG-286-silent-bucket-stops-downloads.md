# HANG-286: a silent bucket stops all downloads

**Found by.** The sharing tester.

**Symptom.** Stems that need no bucket get 503, "128 different files".

**Cause.** A rendered file holds a download permit until it is kept, and the queue of such files had no bound.

**Fix.** At most 48 files wait. A further one is served but not kept.

**Cost.** In such a burst, a file is rendered again later.

**Tests.** `ThreadedRenditionApiTest.ASilentBucketDoesNotUseUpTheDownloadPermits`.
