# WRONG-70: a kill during the join left the take incomplete for good

**Found by.** Independent tester, clients

**Symptom.** An app was killed after its join had been applied and before the grant arrived. The user relaunched it, sang
and uploaded the spool. No frame was missing, and `is_complete` stayed false.

**Cause.** The killed run owed an empty declaration, but its upload token came only with the grant, so it had no log.

**Fix.** A client with a spool asks for the token first. The primary checks the join against its record and answers
without a commit. The client writes its log of unknown takes, and then joins. Listeners, and servers of an earlier release,
join at the first request as before.

**Cost.** One more round trip for a singer's first join, and an optional header.

**Tests.** `OutageTest.RunThatIsKilledAtAnyTimeOfItsJoinIsDeclared`, `tests/repro/client/kill_during_join_never_declared.py`.

**Rejected and remaining.** A mixer cannot excuse a run that it never heard, because that run may still upload frames.
Storing the ticket would leave a host's rights on the disk. If an upload asks for the run's takes before the killed run's
join commits, it finds no seat and drops the log. No fix was attempted for that (not reached).
Its expected failure is `OutageTest.UploadBeforeTheKilledRunsJoinCommitsShouldDeclareIt`.

**Outcome.** Keeping the log for a fixed time would only have made it rarer. A listing for a run that the record does not know now first commits a rejection under that run's hash, through the room's log.
A join before it is then in the record, and one after it is refused for as long as the room remembers rejections: 10 minutes and at least 32, but at most 256 of members. It needs no change in the client.
Tests: `OutageTest.UploadBeforeTheKilledRunsJoinCommitsDeclaresIt`, `UploadPermissionTest.AJoinThatArrivesAfterItsRunHasListedItsTakesIsRefused`.

A review found the same race for a run that had timed out and was killed during its resumption. A live run lists too, so its listing must cancel nothing: the client now sets `has_instance_ended`,
and only that cancels a resumption. Test: `UploadPermissionTest.AListingCancelsAResumptionOnlyIfItsRunHasEnded`.

**Last two cases.** The library of 3f11dee7 does not send `has_instance_ended`, and 256 rejected commands evicted a cancellation. Both dropped a log while its run could still get a seat.
The rule is now that `has_seat` stays set until the room has closed or has cancelled the run for good. Every library keeps its log while that field is set.

- Cancellations have a list of their own, which drops nothing. Once it has 256, later logs stay until the room closes.
- A run that has left or was replaced is cancelled too, because the list of ended runs drops its oldest.
- A timed-out run that does not say that it has ended keeps its log, until its user joins again or the room closes.

It costs one commit per run that lists without a seat, and at most 2 KiB of the record. A larger evicting list would only have made the bug rarer. Cancelling every resumption would have ended live sessions of 3f11dee7.
Both tests of `UploadPermissionTest` above failed before, with 300 further cancellations and without the flag.
