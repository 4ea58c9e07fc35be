# LOSS-24: the client dropped frames on 401

**Found by.** Independent tester, clients

**Symptom.** Once its own clock said 8 days, the client dropped frames on 401. The protocol allows that only on 404. A
wrong clock and a coordinator with a wrong secret thus lost a new take.

**Cause.** The spool treated both statuses alike.

**Fix.** A 401 ends only an expired log that has no frames left. Since LOSS-30, that log stays too.

**Cost.** Frames whose token was signed with a retired secret stay in the spool, and uploads return
`CUCKOO_UNAVAILABLE` with the cause, until the cluster accepts that secret again or the app deletes the directory.
Other takes are still uploaded.

**Tests.** `SpoolTest.GivesUpOnlyOnAnAnswerAfterTheUploadPeriod`, which had expected the drop. There is no script.
