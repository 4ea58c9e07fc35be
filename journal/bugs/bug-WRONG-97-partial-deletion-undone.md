# WRONG-97: a take returned after a read had shown it as deleted

**Found by.** An independent tester, by reading the code. A tester of the coordinator's fixes reproduced it on real processes.

**Symptom.** A deletion or erasure with an unknown outcome reached one replica. A read showed it, and after that store's death the next read had the take or the user again (S9).

**Cause.** A read copied a state that only one replica had to a second only if its manifest differed.

**Fix.** It also does so for a deletion or an erasure, before it answers or refuses an upload.

That was not enough: the tester's script still failed in 2 of 6 runs. A change can reach the serving replica after the quorum's answers, and that replica showed it.
It now first copies the change to a second replica (`Removal.ChangeThatOvertakesAReadIsShownOnlyOnceTwoReplicasHaveIt`).

**Cost.** Such a read waits for a sync, and gets 503 if no second replica can write.

**Tests.** `Removal.ChangeOnOneReplicaStaysOnceAReadHasShownIt` and `tests/repro/history/removal_undone_after_read.py` fail without the fix. `models/take_store.pml` fails with `HAS_PARTIAL_DELETION` and `READ_SKIPS_DELETIONS`.

## After a rollback

The two replicas' write marks had to come from the writer, which may be dead. So a [hidden rollback](bug-LOSS-7-hidden-rollback.md) undid what a read had shown, even beside a healthy etcd. The developers found three paths, and each test fails without its fix:

| Path | Fix | Test |
|---|---|---|
| The serving replica's copy gave its marks to nobody | It confirms them as a coordinator does | `KeptMarks.RevealTheLossOfADeletionThatAReplicaHasWrittenBack` |
| A coordinator gave them only to stores outside the group | It records those of a deletion or erasure in etcd too | `HiddenRollback.DeletionOfUnknownOutcomeStaysOnceAReadHasShownIt` |
| A list, and so a repeated erasure, omitted the take without reading it | It records the marks of each group that only two replicas have listed | `HiddenRollback.DeletionOfADeadWriterStaysOnceAListingHasShownIt` |

`models/take_store.pml` passes with `HAS_PARTIAL_DELETION` and `HAS_DISK_FAULT` without an exemption, and fails with `READER_RECORDS_NO_MARKS`. Its read is one step, so it does not tell the first two paths apart. It has no lists or erasures, so it covers neither the third path nor what remains.

**Cost.** Lists, and reads of a take with a deletion or erasure, wait up to 100 ms for the third replica. Without its answer they wait for etcd and the other stores, for at most 400 ms: a read once, a list every time.
A coordinator makes up to 10 such commits a second. Both still work without etcd, where LOSS-7's proof applies.

**What remains (not reached).** A third replica that has missed both the seal and the removal omits the take too, so the list records nothing (`HiddenRollback.KnownIssueListingCountsAThirdReplicaThatNeverHadTheDeletedTake`).
It must be cut from both peers but not from the coordinator. Recording marks for every list would close that, at a commit and a sync of every store per list in a healthy cluster.

## Outcome

Fixed by [the quorum rule without exceptions](../take-store-quorum-without-exceptions.md), and by confirming removals before a list. Tests: `HiddenRollback.DeletionStaysOnceAListingWithAReplicaThatMissedTheSealHasShownIt` and `Removal.ChangeOnOneReplicaStaysOnceAListingBesideAReplicaWithoutTheTakeHasShownIt`.
