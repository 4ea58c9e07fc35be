# WRONG-401: after a gain change, another guest of the browser took a singer's id, seat and stem

**Found by.** An independent tester of the fix of SEC-260, which caused it. No release had it.

**Symptom.** Ana and Ben sang in two tabs. Ana's gain was set, and Ben reloaded. He got her id and her seat, and the page listed both ids as his.

**Cause.** `find_continued_ticket` preferred any restricted user, also to a seated one with the same name. Any gain is a restriction, and no command ends it. The page overwrote the id's name.

**Fix.** A seated user with the same name comes first. Only a host's mute carries an id to another name. The page lists every name that an id has had.

**Cost.** Another name ends a host's gain, as it did in the release. While a host has muted one guest of a browser, a second one who has no seat still continues that id and takes its seat, because the server cannot tell this from the muted guest under another name.

**Tests.** `InvitationRulesTest.RestrictionOfAnotherUserDoesNotTakeASeatedGuestsUserId`; `checkMuteByHostOutlastsAnotherName` in `tests/browser/room_page_guest_test.js`
