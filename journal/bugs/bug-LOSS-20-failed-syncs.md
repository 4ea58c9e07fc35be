# LOSS-20: failed syncs made a spool file too large to recover

**Found by.** Independent tester, clients

**Symptom.** After 45 s of EIO from `fsync`, one file had 9 to 13 MB. Recovery skipped it, and 31 to 227 intact frames
were lost.

**Cause.** A failed append was counted as not written, and the backlog was appended to the same file again every 0.4 s.

**Fix.** Failed bytes count as written. Each retry goes into a new file, which is removed if the retry fails too. A
retry starts at the last successful sync. Recovery reads files of up to 256 MiB, for spools that already have one.

**Cost.** None.

**Tests.** `SpoolTest.FailedSyncsDoNotGrowTheLog`, `tests/repro/client/sync_errors_make_spool_unreadable.py`.
