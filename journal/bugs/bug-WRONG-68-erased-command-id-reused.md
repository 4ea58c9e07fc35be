# WRONG-68: a command with the id of an erased user's command got 200

**Found by.** A developer, while fixing WRONG-62.

**Symptom.** A mute of one user that reused the id of a recent mute of an erased user was acknowledged and not applied (C1).

**Cause.** An erasure removes the user id from the recent events, so such an event matched the same command for any user.

**Fix.** The erasure first keeps each event's hash with 16 bits of the user id, as the room does for older events (WRONG-54).

**Cost.** The record holds those entries earlier.

**Tests.** `CommandHistoryTest.IdOfACommandForAnErasedUserIsAConflictForAnotherUser`.
