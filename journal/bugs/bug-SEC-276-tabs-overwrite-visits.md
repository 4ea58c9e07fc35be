# SEC-276: tabs and new links lost a guest's ids and recordings

**Found by.** Independent testers, clients and pages

**Symptom.** A second tab's user id and links vanished, so its voice could not be named for an erasure. A new link showed no recordings, and gave a new id beside the old seat.

**Cause.** The page kept one value for each token, read it once, and wrote its whole copy at every change.

**Fix.** Each user id has its own storage key, with the room's id, and each change starts from the stored value. The page shows all visits of the room. Visits of the previous release are still read. Replacing a link asks first, and both dialogs say whom a revocation affects.

**Cost.** None.

**Tests.** `tests/browser/room_page_guest_test.js`
