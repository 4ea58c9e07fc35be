# MISS-64: `cuckoo_upload_spool` exceeded `timeout_ms`

**Found by.** A lead from reading; confirmed by a developer, clients

**Symptom.** On a loaded machine, a call returned 2.2 s late on a full spool, and 3.0 s late on a disk whose syncs take 5 s.

**Cause.** Neither reading and parsing the files nor the wait for the last writes looked at the deadline.

**Fix.** All three end at the deadline, and uploading ends up to 50 ms before it. A spool that was not read gives `CUCKOO_UNAVAILABLE`.
The same calls were then 0.13 s and 0.00 s late.

**Cost.** A call that is too short to read the spool reports an `unsaved_frame_count` of 0; it uploaded nothing before either. The disk gets at least
100 ms, so that a timeout of 0 still counts a small spool. Freeing a full spool's memory follows the deadline.

**Tests.** `SpoolTest.ARecoveryPastItsDeadlineChangesNothing`, `ThreadedSpoolDirectoryTest.ReadsNoFileAfterItsDeadline`,
`tests/repro/client/upload_exceeds_timeout.py`.

**Regressions.** An independent tester found that a client created right after such a call skipped the subdirectory that was still being written. Its creation
now waits up to 3 s for that (`client_after_upload_skips_spool.py`). An upload of an empty spool also synced a new subdirectory on the caller's thread; that sync
is now queued with the first write (`empty_spool_upload_exceeds_timeout.py`).

**Hung reads.** An upload reads each subdirectory on a thread that holds no lock, and leaves it behind at the deadline
(`ThreadedSpoolDirectoryTest.TheUploadEndsAtItsTimeoutWhileAReadHangs`). Each such call keeps one thread until its read returns.
Running the whole upload on that thread was rejected: it would keep its locks, and the next call would skip those files and return `CUCKOO_OK`.

**Still open.** Opening or creating the spool's directories can hang, and freeing a full spool took 0.17 s on a loaded machine.
`ThreadedSpoolDirectoryTest.TheUploadShouldKeepToATimeoutBelow100Ms` is the expected failure for the disk's 100 ms, the one overrun that does not depend on the machine's speed.

`tests/repro/client/hung_directory_exceeds_timeout.py` is the expected failure for a disk that hangs while a directory is opened.
