# HANG-290: a long-lived room locked a guest out, and a full one its host

**Found by.** Independent testers, clients and pages

**Symptom.** After 256 ended runs, the page kept offering a ticket that the room refused. A guest could take the seat that the host had left, and then nobody could play or remove anyone.

**Cause.** The page recognised a dead ticket by the text of the error. No seat was kept for a host.

**Fix.** Every join uses [a new ticket](../guest-identity.md) with the same user id.

**Open.** The host's lockout. A seat that was reserved for a host [refused guests although no host came](bug-MISS-402-reserved-seat-refuses-guests.md), and was removed. A fix needs the room's record to say that a host has been seated.

**Tests.** `tests/browser/room_page_guest_test.js`; `InvitationRulesTest.OnlyHostReturnsToARoomThatGuestsHaveFilled` (expected failure)
