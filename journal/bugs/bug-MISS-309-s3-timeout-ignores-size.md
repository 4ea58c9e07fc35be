# MISS-309: an S3 request has 20 s whatever its size

**Found by.** Reports about other systems.

**Symptom.** A song of four minutes cannot be added over 10 Mbit/s.

**Cause.** libcurl and the thread pool each had a fixed timeout.

**Fix.** Only the pool has one, and it starts again while a call transfers 16 KiB per period.

**Cost.** A transfer that stalls midway fails after 20 to 40 s.

**Tests.** `ThreadedStoreTimeout.FollowsProgressInsteadOfDuration`.
