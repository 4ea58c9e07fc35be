# WRONG-7: one failed read gave success and a short, complete stem

**Found by.** Independent tester, clients

**Symptom.** After one EIO, `cuckoo upload` exited with 0 while 201 of 551 frames were missing. The next run reported
saved frames as lost.

**Cause.** The error was only logged, and the rest of the log was declared and removed. Errors in listing or locking a
directory were ignored too.

**Fix.** The readable frames of such a log are uploaded, but the log is neither changed nor declared, and the upload
returns `CUCKOO_UNAVAILABLE` with the error. So does a directory that cannot be listed or locked.

**Cost.** While the error lasts, every call uploads the readable frames again. After 8 days the file counts as damaged.

**Tests.** `SpoolTest.AReadErrorLeavesTheLogUndeclaredForALaterLaunch`,
`ThreadedSpoolDirectoryTest.AnUnreadableFileMakesTheUploadUnavailable`, `tests/repro/client/spool_read_error.py`.

**Rejected and remaining.** Leaving the whole log alone would have let one bad sector lose the whole take.
