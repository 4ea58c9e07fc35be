# WRONG-226: a member whose ticket had expired stayed on an old segment (fixed)

**Found by.** An independent tester of the live path.

**Symptom.** A singer missed over 64 events after her ticket expired. She stayed connected, got no further command and no error, and was recorded after the stop. After a restart of all mixers she never returned.

**Cause.** Only a grant brings such a member up to date, and the join refused her ticket. The client retried for as long as the primary answered.

**Fix.** A run that still has its seat resumes with its upload token beside the expired ticket. It gains nothing that its media session lacks. An expired ticket alone still gets 401, as does a run whose seat is gone.
If the join is refused all the same, as after a secret's retirement, a client that is too far behind ends its session with that error.

Ending the session in every case was rejected: with short tickets, a loss of a room's mixers would lock all its members out.

**Cost.** Libraries of release 0.2.0 do not send the token, and keep the bug.

**Tests.** `OutageTest.SingerWithAnExpiredTicketCatchesUpAfterMissingManyEvents` and `UploadPermissionTest.ExpiredTicketResumesOnlyASeatedRunWithItsOwnUploadToken`.
