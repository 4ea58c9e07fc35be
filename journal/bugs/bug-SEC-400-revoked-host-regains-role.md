# SEC-400: a revoked host regained the role through the singers' link

**Found by.** An independent tester of the fix of SEC-260, which caused it. No release had it.

**Symptom.** A former host sent the host's ticket in `previous_tickets` of the singers' link, and joined. The host's ticket then joined too, and removed guests.

**Cause.** `find_continued_ticket` carried a user id to another role. The ticket of an ended invitation was accepted for any seat of its user, and commands took the role from the ticket.

**Fix.** A user id continues only within its role. The ticket of an ended invitation joins only the seat that this invitation gave. A guest's ticket commands and reads only from a seat of its own role.

**Cost.** A mute does not follow a guest to another role. A listener has no voice and a host can end any mute, so this matters only for a muted host or listener who returns as a singer.

**Tests.** `InvitationRulesTest.TicketOfAnEndedInvitationDoesNotUseTheSeatOfAnother` and `NewTicketContinuesNoUserOfAnotherRole`; `tests/python/invitation_checks.py`
