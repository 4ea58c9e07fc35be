# SEC-264: an erasure is lost in the switch from `objects_dir` to S3

**Found by.** The operator tester.

**Symptom.** A user is erased between the copy of the files and the restart. The take moves, and a restore serves the user.

**Cause.** The move added the stores' erasures to the bucket's listing instead of comparing them, and the manual did not say to stop the coordinators.

**Fix.** The move writes an erasure that the bucket lacks. The comparison after a change of location does so at once for every take, marker and tombstone on the stores. The manual now says to stop the coordinators. A removal from a take whose state has expired, made between a copy and the switch against that advice, is still not noticed.

**Cost.** See LOSS-210.

**Tests.** `ArchiveDamage.AMoveGivesTheBucketAnErasureThatItHasLost` and `ArchiveBucketChange.*`.
