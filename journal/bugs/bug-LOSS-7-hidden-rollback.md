# LOSS-7: A short rollback gave a revision without acknowledged frames

## Found by

The developers, by reading the code. An independent tester of the known issues reproduced it on real processes.

## Symptom

Stores A and B acknowledged an upload while C was down. A lost its last 40 ms and B stayed down. A and C sealed 100 of
200 frames (`tests/repro/known/revision_lacks_frames_after_rollback.py`).

## Cause

Only mixers, peers and the store's own report kept write marks, and none had seen that write. The coordinator had the
mark, and discarded it. A verified store also ignored a mark that arrived late.

## Fix

A coordinator confirms a write once all three replicas have it, or once etcd has the marks of two, within 5 s of sending
it. A restarted store may finish its comparison without the third replica only after it has read those marks, at least 5
s after its restart. The coordinator also shows the marks to the stores for a minute, in case etcd loses its data. A
mark that arrives after such a comparison makes the store damaged again.

An independent review then found that a mixer's chunks were exempted more widely than the proof allowed. A mixer now reports a chunk as
saved once all three replicas have it, or once `MarkRecorder` has put the marks of two into etcd. It waits for the third replica only
for one and a half times the replicas' recent peak latency, and not at all for one that lags. It waits for etcd for 400 ms, and not
at all once etcd has been silent for that long. A restarted store reads its marks 0.5 s later than before, which covers both waits.

A second review found runs that were still exempt although a fix existed:

| Run | Fix |
|---|---|
| etcd returns while the mixer runs | `MarkRecorder` retries until etcd has the mark. That had been rejected because an old mark damaged a rebuilt disk, which [HANG-45](bug-HANG-45-stale-mark-after-restart.md) ends |
| etcd loses the mark while a mixer, coordinator or peer that saw it runs | Each records its newest marks again when the placement map shows a new etcd history |
| The cluster has four or more stores | The writer sends the marks to two stores outside the group too, and waits up to 400 ms for the first to sync them. `MarkKeeper` shows them in its polls |
| A later seal reuses a hidden revision's number | [WRONG-2](bug-WRONG-2-revision-reused.md) |

A third review listed runs with four or more stores that the proof below did not cover. A keeper is a store outside the write's group.

| Run | Fix |
|---|---|
| The two keepers that the writer chose fail it, while a third is up | After 150 ms, `MarkCopier` sends the marks to every keeper |
| They return while the writer runs, or die later | It sends each keeper its pending marks once a second, until that keeper has synced them |
| A revision is read before its sealer has copied the marks, and etcd loses its data | A store's answer to a read has its mark. A reader that finds the revision on only two replicas copies their marks before it answers |
| The same, for a seal of which the mixer has just been told | The sealer copies the marks before its reply, and before it deletes the key |
| With over 100 stores, a keeper's next poll comes after the comparison (found during this work) | It polls a store whose marks it keeps at least every 3 s |

## Cost

An upload waits up to 100 ms for the third replica, and costs one etcd commit while a replica is down or slow. With etcd
down too, it fails, and the client repeats it. A store that restarts beside an absent one now needs etcd. Each store
reads one etcd prefix every 10 s. `store_marks/` is new.

A mixer's save waits for the third acknowledgement instead of the second, which on real disks is up to one sync interval (50 ms) later.
While one of its stores is down or slow, a mixer commits to etcd up to 10 times a second, and a save waits up to 100 ms for that. In a
run of 20 s with 40 rooms on three mixers and four shared cores, `store_marks/` had 15 commits with all stores up and 341 with one down (0 and
8 before).

A slow etcd adds up to 400 ms more. An independent tester measured the p99 age of unsaved audio, in one run of 8 s each:

| Fault | Before | After |
|---|---|---|
| A slow store | 260 ms | 320 ms |
| A slow store, and stalls of 350 ms in etcd | 280 ms | 600 ms |
| A dead store, and the same stalls | 260 ms | 640 ms |
| Stalls of 1.5 s in a store, and a frozen etcd | 260 ms | 740 ms |

With four or more stores, such a write also costs two small requests, and waits for one more sync beside the commit. Its writer sends each other store one request a second, or one per round trip while
the first two are overdue. Seals and reads wait for the third replica's answer, for up to 100 ms. Without it they wait for a keeper's sync, for up to 400 ms, which a coordinator does once per revision. None of that is measured. After a loss of etcd, each mixer and store writes one key per store, once.

So a slow store now does delay saves, which S20 rules out, by the time of the commit ([MISS-62](bug-MISS-62-slow-store-delays-saves.md)).

## Tests

`HiddenRollback.FirstRevisionHasAnUpload`, `FirstRevisionHasTheChunkOfADeadMixer` and
`MarkThatArrivesAfterTheComparisonWithdrawsTheTrust`, and `Fault.OutageOfEtcdBesideADeadStoreDelaysOnlyTheFirstSaves`.
`HiddenRollback.MixerRecordsItsMarksWhenEtcdReturns`, the three `*Records*AfterALossOfEtcd` and `KeptMarks*` test the later reviews' runs, and `tests/repro/known/keeper_returns_after_deletion.py` one of them on real processes.
`models/take_store.pml` fails with `IGNORES_RECORDED_MARKS`, `MIXER_RECORDS_NO_MARKS` or `READER_COPIES_NO_MARKS`. The `HiddenRollback.KnownIssue*` tests
show what remains.

`Revision.AdditionSurvivesAWipeWhileEtcdIsDown` and `Trust.RolledBackStoreAnswersNoReadWithAPeerThatMissedTheDeletion`
expected a write on two replicas to be confirmed without etcd, which is this bug. In both, the stores now lose etcd at
the same moment as before, and the client right after its write.

## What remains, and why

Take a group of stores A, B and C. Only their disks and etcd outlive a process. These promises are the premises:

1. With C down, A and B confirm a write: a chunk (S10), a revision (S2), and a deletion or erasure (S22, whose audit check
   requires both to succeed while one of three stores is killed).
2. A chunk is also saved while etcd is down (L10), and whichever other stores are down (S12).
3. With B down, a restart of A makes its takes unavailable for at most 5 minutes, without an operator (S14). That holds after a loss
   of etcd's data too (O16).

In run 1, A and B confirm a write by premise 1, and etcd ends up without a trace of it: either the write is a chunk and etcd is down
(premise 2), or etcd loses its data afterwards. A's disk then returns to its state before the write, and B and every other process that
saw the write die. Any store outside the group is cut off from the write until then. In run 2, the same processes die at the same time, but nobody sent the write and A's disk is intact.

A, C and etcd have the same state and receive the same messages in both runs. In run 2 they must answer within 5 minutes (premise 3), so they
give the same answer in run 1, and it lacks the write. No timeout tells a slow etcd from one that is down, so an etcd that
does not confirm a mixer's marks in time counts as down. The write is back when B returns.

The model's exemption begins when A has finished its comparison without B, and lacks a write whose mark etcd lost or could not be given. A seal may lack such a chunk only while its quorum does. Reads
may go back at that comparison only, to the state that it ended with, and are checked from there on. `is_immutable` has no exemption. With `HAS_MARK_KEEPER`, nothing has one.

The same argument covers keepers that have the marks, but are down during A's comparison. It needs one more premise:

4. A store with an intact disk catches up by itself (O10), a silent store's groups get three copies again without an operator (S11), and every finished take is readable after a loss of etcd (O16). None of these depends on a store outside the group.

In both runs, let those keepers die for good together with B. A and C again cannot tell the runs apart, and must answer in run 2 (`KeptMarks.KnownIssueRollbackStaysHiddenWhileTheKeeperIsDown`).
The premise sets no time, so a longer wait would catch a keeper that returns within it. That would stop every group with one dead replica and one restart whenever any other store is dead, which was [HANG-39](bug-HANG-39-unconfirmed-map.md).

**State: no fix is possible for these runs.** The proof does not cover two limits of [WRONG-2's fix](bug-WRONG-2-revision-reused.md#what-remains).

## Six or more stores

A reviewer noted one avoidable run. Only two keepers got the marks of a writer's last second, so if the writer and both died, a third store that was reachable all along had none.
The writer now sends the marks to every keeper at once, and waits for all of them, for the same 400 ms. Waiting for the first alone would lose the marks of a slower one in a power loss.
`KeptMarksOfSixStores.ReachEveryKeeperBeforeTheSave` and `AreSyncedByTheSlowestKeeperBeforeADeletionSucceeds` fail without that.
The model has only the keeper that survives, and fails if a mixer does not wait for it (`MIXER_SKIPS_KEEPER`). It covers neither the requests to several keepers nor the timeout of 400 ms, and a deletion's marks reach the keeper in the same step.

It costs nothing while all three replicas answer. Otherwise a write waits for the slowest keeper instead of the fastest, and once for 400 ms when a keeper dies. All but two keepers have one request at a time, so a write can
wait for two of their syncs. With 200 stores, a mixer that writes to the silent one sends up to 4,000 small requests a second until its groups have moved (calculated, not measured).

## Rejected options

Deletions and erasures that wait for all three replicas contradict premise 1. A store that never skips B after a loss of etcd contradicts
premise 3.
A fixed wait of 100 ms for the third replica would let one slow store delay every save (S20).
Copying the marks of a seal's proposal does not replace the reader's copy: a rollback to just after the proposal still hides the revision.

## Outcome

Fixed by [the quorum rule without exceptions](../take-store-quorum-without-exceptions.md), which withdraws the premise of the proof above. Test: `HiddenRollback.FirstRevisionHasAChunkThatWasSavedWithoutEtcd`.
