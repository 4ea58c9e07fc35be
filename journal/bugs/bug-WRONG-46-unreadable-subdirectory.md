# WRONG-46: an upload succeeded although it could not open the subdirectory with the frames

**Found by.** Independent tester, clients

**Symptom.** `cuckoo upload` exited with 0 after EACCES or EIO on the subdirectory, with 250 of 301 frames in no take.

**Cause.** Every failure to lock was taken for a running owner, and errors of the listing were dropped.

**Fix.** Only a held lock or a vanished directory is skipped. Other errors give `CUCKOO_UNAVAILABLE` with their cause,
after the rest is uploaded.

**Cost.** Where two system users share a spool directory, each gets that error while the other has files there.

**Tests.** `ThreadedSpoolDirectoryTest.ASubdirectoryThatCannotBeOpenedMakesTheUploadUnavailable`,
`tests/repro/client/unreadable_spool_subdirectory.py`.
