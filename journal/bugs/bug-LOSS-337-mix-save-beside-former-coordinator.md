# LOSS-337: a save of a mix is lost while coordinators of 0.2.0 and a later release both run

**Found by.** An independent tester of the fix of LOSS-205, which caused it.

**Symptom.** Two saves with one `If-Match`, one through each release, both got 200 in 4 of 300 raced rounds. Coordinators of one release never did.

**Cause.** A coordinator of 0.2.0 ignores `proposal`. Between the new one's last ballot check and its write, it promises a higher ballot, reads the former mix, and succeeds.

**Fix.** The cluster's protocol revision is now 2. While the node directory lists a coordinator with a lower one, a new coordinator answers 503 to the writes that the older one would break: a save of a mix,
[`revokes_all`](bug-WRONG-335-link-of-a-rolling-upgrade.md), and the addition of a song, which it could not read. The error names that coordinator, which still serves these writes itself.

**Rejected** (not built). Reading the decision back only shortens the window, because an old coordinator's ballot looks like a new one's. Saving in the former way meanwhile needs both protocols, and brings LOSS-205 back.
A fence on the stores would not cover archived takes. Waiting for every old coordinator of the roster would block these writes for good after one has been replaced under another id.

**Cost.** During a rolling upgrade of the coordinators these three writes need a retry, until the last old one's lease has expired, 5.5 s after its exit (measured, once).

**What remains.** An old coordinator that serves requests without being registered, because it alone is cut off from etcd or is just starting, is not seen.

**Tests.** `SharingTest.WritesThatAnOlderCoordinatorWouldBreakWaitUntilItHasStopped`, `OlderCoordinatorTest.NoSongIsAddedThatItCouldNotRead`.
By hand, on real processes with a coordinator of ab3e1213: of 600 raced pairs of saves, both got 200 in 96 before the fix, and in none after it. The old coordinator's link got 403 from the new one before, and 200 after.
