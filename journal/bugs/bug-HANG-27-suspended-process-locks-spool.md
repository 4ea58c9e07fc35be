# HANG-27: a suspended process blocked every other user of its spool directory

**Found by.** Independent tester, clients

**Symptom.** A background upload was stopped during recovery. Neither `cuckoo_upload_spool` nor
`cuckoo_create_spooled_client` returned in 15 s.

**Cause.** Recovery held a blocking lock on the whole directory, only so that nobody would take over a new subdirectory
before it was locked.

**Fix.** There is no such lock. An app whose new subdirectory was taken over first creates another.

**Cost.** None.

**Tests.** `ThreadedSpoolDirectoryTest.OpensWhileASuspendedAppHoldsTheDirectoryLock`,
`tests/repro/client/suspended_process_locks_spool.py`. That script stops the process at a `rename`, which recovery no
longer calls.

A copy of the script that stops the process at its first `flock` fails on the previous release, and passes now.
