# WRONG-97: a take returned after a read had shown it as deleted

**Found by.** An independent tester, by reading the code. A tester of the coordinator's fixes reproduced it on real processes.

**Symptom.** A deletion or erasure with an unknown outcome reached one replica. A read showed it, and after that store's death the next read had the take or the user again (S9).

**Cause.** A read copied a state that only one replica had to a second only if its manifest differed.

**Fix.** It also does so for a deletion or an erasure, before it answers or refuses an upload.

That was not enough: the tester's script still failed in 2 of 6 runs. A change can reach the serving replica after the quorum's answers, and that replica showed it.
It now first copies the change to a second replica (`Removal.ChangeThatOvertakesAReadIsShownOnlyOnceTwoReplicasHaveIt`). It gives no marks of that write to a store outside the group.

**Cost.** Such a read waits for a sync, and gets 503 if no second replica can write.

**Tests.** `Removal.ChangeOnOneReplicaStaysOnceAReadHasShownIt` and `tests/repro/history/removal_undone_after_read.py` fail without the fix. `models/take_store.pml` fails with `HAS_PARTIAL_DELETION` and `READ_SKIPS_DELETIONS`.

`KeptMarks.KnownIssueDeletionThatAReplicaWritesBackLeavesNoMarks` is the expected failure for the missing marks.
