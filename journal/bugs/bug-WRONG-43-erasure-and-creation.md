# WRONG-43: suspected wrong answers of erasures and creations

**Found by.** Two independent testers, privacy and history, who saw each case once. All three reproduced in the
simulator.

**How it showed.** An erasure was complete while a listener had a seat in a closed room that was still saving. It was
also complete once a drained store with a `damaged-*` directory had stopped. With a slow etcd, a retried creation got
`no_capacity` although its room existed.

**Cause.** The check for seats skipped closed rooms. The store's report, the only record of that directory, was deleted
when the store left the placement map. A retry learned that its key was used only from the conflict of a whole commit,
then needed a second commit, and reported the timeout as a refusal.

**Fix.** Seats in closed rooms count. A removed store with such files leaves a key in etcd, which keeps erasures
incomplete until `node retire`, or until the store runs again without them. A creation that is unanswered after 150 ms
reads its key beside the offer. If the key is used and the room cannot be returned in time, the answer is
`unknown_outcome`.

**Cost.** One etcd read per erasure, and one per slow creation.

**Tests.** `ErasureTest.IsIncompleteWithASeatInAClosedRoom`,
`RemovedStoreErasure.QuarantinedFilesOfAStoppedStoreAreReportedUntilItIsRetired` and
`AdmissionTest.RetryWithASlowEtcdIsNotRefusedWhileItsRoomExists`.

**What remains.** If etcd answers no read within the second, a retry is still refused, since the coordinator cannot tell
it from a first attempt. The removed store's key is lost with etcd's data.

**Outcome.** [WRONG-69](bug-WRONG-69-shed-retry-refused.md) and [WRONG-167](bug-WRONG-167-damaged-store-forgotten.md) fixed those.
