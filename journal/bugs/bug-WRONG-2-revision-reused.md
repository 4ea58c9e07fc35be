# WRONG-2: After a rollback, a revision went back and got other content

## Found by

The developers, by reading the code. An independent tester of the known issues reproduced it on real processes.

## Symptom

Revision 2 was read. One of its two replicas was rolled back and the other drained. The newest revision was then 1, and
a later upload made another revision 2 (`tests/repro/known/revision_reused_after_rollback.py`).

## Cause

Once the seal's key was deleted, only the two replicas knew of the revision.

## Fix

The transaction that deletes the key records their write marks, unless the third replica has answered. A restarted store
merges the decided seal keys and then reads its marks, before it finishes a comparison without the third replica. So
etcd always has either the decision or the marks.

## Cost

No further commit. The key is deleted up to 100 ms later, after the reply to the mixer.

## Tests

`HiddenRollback.CommittedRevisionDoesNotGoBack` and `RevisionThatWasReadBeforeItsSealEndedDoesNotGoBack`. The model
fails with `IGNORES_DECIDED_SEALS`.

## Rejected options and limits

The marks alone are not enough: a reader can see a revision before its key is deleted.
The revision still goes back if etcd loses its data between the seal and the rolled-back store's comparison, and no node that saw the seal is left
(`HiddenRollback.KnownIssueRevisionGoesBackAfterALossOfEtcdAndTheSealer`). [LOSS-7](bug-LOSS-7-hidden-rollback.md#what-remains-and-why) proves that
three stores cannot avoid that.

## The number's reuse

A later seal could then give the hidden revision's number other content. An independent review noted that the proof does not cover that.

A store's report now says whether it descends from a verified one. If not, etcd may have lost marks, and a comparison that skips a replica raises the revision floor to the Unix time. Polls spread
the floor and fences return it. A seal of an earlier take gives the revision and the manifest index at least that number, so its manifest also outranks the hidden ones, whose chunks make a further revision.

The model, once it checked `is_immutable` in these runs and rolled proposals back too, found a second way. A sealer stalls after its proposal, one replica loses that proposal and skips the other, the sealer then
decides, and etcd loses its data. A restarted store therefore rewrites the undecided keys from before its restart, which fails their sealers' compare-and-swap.

**Cost.** After such a comparison the numbers jump although usually nothing was hidden, and a take's first revision can have 10 digits. A hidden revision's number gets 404, and if it was the only one with the mixer's
description, the take stays recovered. Stores of f00763d misnumber such a manifest and cannot revise it.
A seal that has been undecided for 5 s starts again if one of its replicas is still unverified after a restart.

**Tests.** `HiddenRollback.NumbersOfHiddenRevisionsAreNotReused`, `NumberOfAHiddenFirstRevisionIsNotReused`, `SealerThatProposedBeforeTheRollbackCannotDecideAfterTheComparison` and
`RestartsBesideADeadStoreSkipNoNumberWhileEtcdKeepsItsData`. The model's largest case then exceeded 2,000 MB, and is split by the replica that is written off. The model fails with `REVISION_FLOOR=0`, `INHERITS_BELOW_FLOOR` or `IGNORES_UNDECIDED_SEALS`.
`EtcdLoss.RevisionThatWonBetweenTwoLossesKeepsItsContent` expected the number 2 after such a restart. It now pauses the store instead, and `NumberThatWonBetweenTwoLossesIsNotReusedAfterARestart` has its former faults.

**Rejected.** A floor after every skipped replica would put gaps into the numbers after an ordinary restart beside a dead store. A proposal that carries the raised index can outlive a rival that wins
with a lower one, and then replace it, so a proposal still has its base's index plus 1.

The floor caused [WRONG-95](bug-WRONG-95-first-revision-announced-as-revised.md).

## Late clocks

The floor applied only to takes that started before it, so stores with late clocks reused a number. A manifest now records the floor that its seal knew, and its successor is numbered from any higher floor, whatever the clocks say.
That costs 6 bytes per manifest once a floor exists. `HiddenRollback.StoresWithLateClocksDoNotReuseTheNumberOfAHiddenRevision` fails without it.

## What remains

| Case | State |
|---|---|
| The revision goes back | No fix is possible, by LOSS-7's proof |
| Late clocks reuse the number of a first revision that its mixer seals again (`KnownIssueStoresWithLateClocksReuseTheNumberOfAMixersFirstRevision`), or do not raise an earlier floor | Not reached. Two designs were rejected without being built. A floor for every take would give all later takes a first revision of 10 digits. A fixed step above the earlier floor would be taken twice, because both stores raise it, and put the floor into the future |
| The hidden revision gets 404 after its replica's return (an expected failure in `NumbersOfHiddenRevisionsAreNotReused`) | Not reached. Its frames are in the next revision. Serving it would break S7 instead of S9, because the revision at the floor lacks them |

## Outcome

Fixed by [the quorum rule without exceptions](../take-store-quorum-without-exceptions.md). No store raises the revision floor any more. Test: `HiddenRollback.RevisionsKeepTheirNumbersAndContentAfterALossOfEtcdAndTheSealer`.
