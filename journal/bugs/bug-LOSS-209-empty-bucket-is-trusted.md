# LOSS-209: a bucket that returns empty is trusted for a minute

**Found by.** The operator tester.

**Symptom.** The S3 server restarts on an empty volume. A take moves into it, and a deletion gets 200 while the real bucket keeps the audio.

**Cause.** The move, the deletion, annotations and lists trusted a check that was up to 60 s old.

**Fix.** A write, a deletion and every answer of absence is followed by a read of the bucket's claim. The archiver reads it before a copy, and before it records progress or writes a marker. See [the guard](../archive-guard.md).

**Cost.** Three shared GET requests per archived take, and one round trip after each foreground write or miss.

**Tests.** `ArchiveGuardTest.AReplacedBucketGetsNoTakeAndConfirmsNothing`, and the seeds of `SlowArchiveFaults.LoseNothingInAnEmptyForeignCopiedOrDamagedBucket`. The first of them showed that the move's repair of a missing object still wrote audio to the other bucket.
