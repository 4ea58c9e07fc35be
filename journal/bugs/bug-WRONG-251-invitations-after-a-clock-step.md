# WRONG-251: invitations expired at the wrong time after a step of the wall clocks

**Found by.** Independent tester, clients

**Symptom.** After a step of an hour, a new invitation had already expired, and an expired one still gave seats.

**Cause.** The mixer counted from the wall time of the room's creation, and coordinators checked tokens by their present clock.

**Fix.** The lifetime counts from the time of the coordinator that sent the command, and every join and every use of a host's invitation compares the expiry with its coordinator's time. The mixer removes an invitation only when the room clock and its own wall clock both say so.

**Cost.** After a forward step, an expired invitation keeps its room open, and one of its 16 entries, for up to the size of the step.

**Tests.** `InvitationRulesTest.InvitationsFollowAForwardStepOfTheWallClocks` and `InvitationLastsItsLifetimeAfterABackwardStepOfTheWallClocks`
