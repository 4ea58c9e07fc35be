# WRONG-401: after a gain change, another guest of the browser took a singer's id, seat and stem

**Found by.** An independent tester of the fix of SEC-260, which caused it. No release had it.

**Symptom.** Ana and Ben sang in two tabs. Ana's gain was set, and Ben reloaded. He got her id and her seat, and the page listed both ids as his.

**Cause.** `find_continued_ticket` preferred any restricted user, also to a seated one with the same name. Any gain is a restriction, and no command ends it. The page overwrote the id's name.

**First fix.** A seated user with the same name came first, and only a host's mute carried an id to another name. While a host had muted Ana, a guest without a seat still took her id and seat,
because the server cannot tell a second person from Ana under another name.

**Fix.** It no longer has to. An id never changes its name, and the mute is carried instead: the new ticket names the muted user in `muted_user_ids`. While that mute lasts, the ticket's new seat starts muted, and its holder cannot unmute it.
A host can, and that lasts as long as the seat. Later tickets copy the claim, so the muted user's own ticket need not be among the 16 that the page sends.

**Rejected** (not built). Refusing the second name breaks the promise that anyone with the link can join. Recording a restriction for the new id would let one muted guest fill the room's 256 restrictions by typing names, after which no host could mute anyone.

**Cost.** Another name ends a host's gain, as it did in the release. Two people who share a browser share a host's mute. A mixer of an earlier build ignores the claim; mixers are upgraded first.

**Tests.** `InvitationRulesTest.RestrictionOfAnotherUserDoesNotTakeASeatedGuestsUserId` and `AnotherGuestOfADeviceInheritsAHostsMuteUntilAHostEndsIt`; `checkMuteByHostOutlastsAnotherName` in `tests/browser/room_page_guest_test.js`.

**A tester found** that a ticket named only one muted user. If a host had muted two guests of a browser and unmuted that one, a third guest could unmute themself. A ticket now names them all: `AnInheritedMuteLastsWhileAnyGuestOfTheDeviceIsMuted`.
