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

## Cost

An upload waits up to 100 ms for the third replica, and costs one etcd commit while a replica is down or slow. With etcd
down too, it fails, and the client repeats it. A store that restarts beside an absent one now needs etcd. Each store
reads one etcd prefix every 10 s. `store_marks/` is new.

## Tests

`HiddenRollback.FirstRevisionHasAnUpload` and `HiddenRollback.MarkThatArrivesAfterTheComparisonWithdrawsTheTrust`. In
`models/take_store.pml`, `HAS_UPLOADS` passes without an exemption, and `IGNORES_RECORDED_MARKS` fails. A corrupt chunk
is no longer exempt either.

`Revision.AdditionSurvivesAWipeWhileEtcdIsDown` and `Trust.RolledBackStoreAnswersNoReadWithAPeerThatMissedTheDeletion`
expected a write on two replicas to be confirmed without etcd, which is this bug. In both, the stores now lose etcd at
the same moment as before, and the client right after its write.

## Rejected options and limits

One case has no fix. Rooms must keep saving with etcd and one store down, so in a run in which A and B acknowledge a
mixer's chunk, only A, B and that mixer need ever know of it. Let A lose the write, and let B and the mixer die. A, C
and etcd are now in exactly the state of a second run, in which the chunk was never sent and A merely restarted. In that
run the take must become available without B and without an operator, so it does in the first run too. The chunk makes a
new revision when B returns.

The same argument holds for any write once etcd has lost its data and the writer has died, because finished takes must
be readable after a loss of etcd. These are the model's remaining exemptions.

An independent review found the exemption wider than this proof. For a mixer's chunk, the proof holds only if etcd was unreachable at the
acknowledgement; otherwise the mixer could record marks as uploads do. Deletions and erasures could wait for all three replicas. And only a
loss of etcd between the write and the comparison needs exempting: that form passed a safety search of 13.0 million states. All three
are left to do, so LOSS-7, WRONG-1 and WRONG-2 stay open.
