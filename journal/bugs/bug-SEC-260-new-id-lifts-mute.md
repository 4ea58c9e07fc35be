# SEC-260: a new user id lifted a host's mute

**Found by.** Independent testers, clients and pages

**Symptom.** A muted guest came back unmuted after typing another name, or after an error whose text contained "removed".

**Cause.** The mute is bound to the user id. The page chose when to discard its ticket, and so the id, by the name and by matching error messages.

**Fix.** [The server chooses the id](../guest-identity.md) from the browser's previous tickets, and a muted user keeps it. The page discards no ticket, and acts only on error codes.

**Cost.** One more request for each join. Two people who share a browser share a host's mute.

**Tests.** `tests/browser/room_page_guest_test.js`; `InvitationRulesTest.NewTicketContinuesOnlyAUserWithTheSameName`; `tests/python/invitation_checks.py`
