# HANG-38: a refused thread aborted the app

**Found by.** Independent tester, clients

**Symptom.** At the process's thread limit, `cuckoo_destroy_client` or the library's first warning ended the app with SIGABRT.

**Cause.** The fixes of HANG-26 and HANG-3 each started a thread, in a destructor and on the network thread, and did not
catch the failure.

**Fix.** `DiskQueue` waits for its own threads, and tries to start another only to clean up after a timeout. The log queue
keeps its lines, and tries again with the next.

**Cost.** At the limit, a hung disk leaves two idle threads behind, and warnings are delayed or lost.

**Tests.** `DiskQueueTest.DestructionDrainsWhileThreadsAreRefused`, `LibraryLogDeathTest.ARefusedThreadDoesNotAbortTheApp`,
`tests/repro/client/thread_limit_aborts_app.py`.
