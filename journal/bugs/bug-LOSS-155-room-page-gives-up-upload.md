# LOSS-155: the room page gave up the frames that a reload had left

**Found by.** Reading `startPage` against `uploadSpool`'s contract ("unavailable" asks for a later call), then a reload while the stores were paused for 35 s.

**Symptom.** The page stayed open, the servers came back, and 165 frames stayed in the browser. The take was incomplete until the guest opened a link
of that origin again, and for good after 7 days. The guest saw no message. A backlog that takes over 30 s on a slow uplink had the same end.

**Cause.** The page called `uploadSpool` once, with its default timeout of 30 s. A client that joined meanwhile did not take the files over, because the upload had their locks.

**Fix.** The page's upload has no timeout. The spool's own backoff, of at most 4 s, repeats the requests.

**Test.** "the room page uploads what a reload left, however long uploads fail" in `tests/browser/spool_test.js`.

**Rejected.** Calling `uploadSpool` in a loop would read the spool and start two Workers again each time, with the same result.
