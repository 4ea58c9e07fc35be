# WRONG-242: `archive verify` passes although a document or a take is missing

**Found by.** The operator tester, and a review.

**Symptom.** The exit status is 0 without a take's only or newest revision, its annotations, or all of its files. Reads then give 404, an earlier revision or a revoked link.

**Cause.** Nothing in the bucket said that a document had been written, and an interrupted copy looks like a lost revision.

**Fix.** Empty objects are written after the documents: `copies/ROOM/NUMBER` outside the take's prefix, and `ack-*` inside it. Verification and reads treat a document that they name as required. Reporting every unfinished take instead would fail each verification of a busy or stopped cluster.

**Cost.** One PUT per take, later revision and annotations file. Takes that an earlier release has moved have none of these objects, until [a sweep](bug-WRONG-352-earlier-moves-have-no-copy-record.md) adds them.

**Tests.** `ArchiveDamage.VerificationAndReadsNoticeEachLostDocument`.
