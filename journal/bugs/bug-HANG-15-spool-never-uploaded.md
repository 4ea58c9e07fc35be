# HANG-15: a spool was never uploaded from a full disk or over a slow uplink

**Found by.** Independent tester, clients

**Symptom.** On a full disk the upload returned `CUCKOO_INVALID_ARGUMENT`. At 64 kbit/s with a timeout of 10 s, nine
calls saved no frame.

**Cause.** Recovery created a subdirectory and moved the files into it. Every call began with a request of 500 frames,
and abandoned it at the timeout.

**Fix.** Recovery locks the subdirectories of ended apps and uses them in place; a new one is created only if there is
none. Requests start at 10 frames and double with each success.

**Cost.** Up to six more requests, 120 ms apart, per launch.

**Tests.** `ThreadedSpoolDirectoryTest.RecoveryCreatesAndMovesNothing`,
`SpoolTest.TheFirstRequestOfALaunchFitsASlowLink`, `tests/repro/client/spool_on_full_disk.py`,
`tests/repro/client/upload_on_slow_uplink.py`.

**Rejected and remaining.** With an empty spool on a full disk, `cuckoo_create_spooled_client` fails with
`CUCKOO_NO_CAPACITY`.
