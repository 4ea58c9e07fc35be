# SEC-275: a revoked ticket read the room once its user had returned (fixed)

**Found by.** An independent tester of the clients.

**Cause.** `GET /v1/member/room` avoids etcd, and so checked only that the ticket's user had a seat. The other members' routes read the record with its revocations.

**Fix.** The primary applies the same check as those routes when it answers.

**Test.** `UploadPermissionTest.RevokedTicketDoesNotReadTheRoomOnceItsUserHasReturned`.
