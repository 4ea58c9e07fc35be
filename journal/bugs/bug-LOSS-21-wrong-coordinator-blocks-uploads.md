# LOSS-21: one coordinator with a wrong clock blocked every upload

**Found by.** Independent tester, clients

**Symptom.** One of three coordinators was 30 days ahead and answered 404. No call of `cuckoo_upload_spool` asked
another.

**Cause.** Any API error counted as an answer and made that coordinator the preferred one, and every call starts with
the same one.

**Fix.** After a 401 or 500, and for uploads after any refusal that is neither final nor a rate limit, the next request
starts at the next coordinator.

**Cost.** None.

**Tests.** `CoordinatorPoolTest.RetryLeavesACoordinatorWhoseRefusalCanBeItsOwn`,
`tests/repro/client/upload_keeps_to_wrong_clock_coordinator.py`.

**Rejected and remaining.** Asking all coordinators within one call would multiply the requests of every expired log.
