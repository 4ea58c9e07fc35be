# SEC-259: a revoked invitation seated any guest who had once closed the tab

**Found by.** Independent tester, clients

**Symptom.** A guest whose seat had timed out joined by a revoked or expired link at any later time, and could keep spare ids that way.

**Cause.** `check_guest_join` took any timed-out run of the user for a seat, and those entries never expire.

**Fix.** Without a valid invitation, a join needs a seat, or must resume the very run that held a seat when the invitation ended. A timeout records that in `has_outlasted_invitation`. Allowing every resumption would have needed no new field, but would have kept the spare ids.

**Cost.** A guest who was already silent for 60 s when the invitation ended needs a new link. A run that timed out under the previous release counts as such.

**Tests.** `InvitationRulesTest.RevocationRefusesNewSeatsAndKeepsExistingOnes`, which used to expect the bug, and `OnlyTheRunThatWasSeatedAtTheRevocationResumesAfterATimeout`
