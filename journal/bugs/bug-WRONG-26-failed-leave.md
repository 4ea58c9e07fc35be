# WRONG-26: a leave that failed, or was never sent, ended with OK

**Found by.** Independent tester, clients

**Symptom.** After a rate limit, an expired ticket or an API outage, `ENDED` was OK while the seat stayed taken, and the
next take stayed incomplete. Destroying a client before its grant arrived did the same.

**Cause.** The leave's result was ignored, and the run's log of unknown takes was discarded. The destructor left only if
it had a grant.

**Fix.** A leave is retried for 10 s, and `ENDED` reports one that fails. The run's log then stays, and its takes are
declared until the seat has timed out. Destruction always asks the session to leave, which waits for a join that is in
flight or of unknown outcome.

**Cost.** `cuckoo sing` only logs a failed leave. An
offline leave takes up to 18 s to end. Destroying a client whose coordinators are silent takes its full 3 s.

**Tests.** `OutageTest.LeaveIsRetriedThroughAnOutageOfTheApi`,
`OutageTest.FailedLeaveIsAnErrorAndTheNextTakeIsDeclared`,
`RealProcessLibraryTest.DestructionDuringTheJoinFreesTheSeat`, `tests/repro/client/failed_leave.py`,
`tests/repro/client/destroy_during_join.py`.

**Expired ticket.** After a 401, the client repeats the leave as an upload request with `leave_command_id`. The upload
token names the run and outlives the ticket, and frees only that run's seat. A coordinator of f00763d ignores the field,
and the session then ends with the ticket's error. Tests: `OutageTest.LeaveWithAnExpiredTicketFreesTheSeat`,
`UploadPermissionTest.UploadTokenFreesOnlyTheSeatOfItsOwnRun`, `tests/repro/client/leave_with_expired_ticket.py`.
