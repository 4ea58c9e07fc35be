# WRONG-253: one in 65,536 commands with a reused id got 200 and was not applied (fixed)

**Found by.** A review of the journal.

**Cause.** A retained result had 16 bits of its user id, so that it could not identify an erased user.

**Fix.** It also has a 64-bit hash of the user id, seeded with the command's id.

**Cost.** 10 bytes per retained result with a user. Someone who can decrypt the room's record can test a guessed user id against it until the result expires, as already against an erased user's revocation.

**Test.** `CommandHistoryTest.OldIdIsAConflictForEachOfManyOtherUsers`, with 500,000 users.
