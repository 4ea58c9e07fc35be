# WRONG-58: an upload skipped a spool that was still being written

**Found by.** Independent tester, verification of the client fixes

**Symptom.** With 1.5 s per `fsync`, the second `cuckoo_upload_spool` call returned OK while the stem had 53 of 453
frames.

**Cause.** Since HANG-26, a background thread keeps the lock of a subdirectory until its writes end. Recovery took that
for a running app.

**Fix.** A storage that is destroyed sets a record lock on its subdirectories, which every process can see. An upload
waits for those for up to half its timeout, and otherwise returns `CUCKOO_UNAVAILABLE`. A full disk no longer hides
that error or the one of WRONG-46; that combination has no test.

**Cost.** The wait.

**Tests.** `ThreadedSpoolDirectoryTest.TheUploadIsUnavailableUntilADestroyedStorageHasDrained`,
`tests/repro/client/upload_skips_draining_spool.py`.
