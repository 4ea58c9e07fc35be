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
three stores cannot avoid that. A later seal can then give the lost revision's number other content. The proof does not cover that: S7 asks only for a higher number, so a store that
has skipped a replica could leave numbers out. It is unfixed, because manifests list their earlier revisions by position.
