# WRONG-3: A revision changed after etcd was lost during its seal

## Found by

The developers, by reading the code. An independent tester of the known issues reproduced it on real processes.

## Symptom

A store won a seal, wrote the state to its own disk alone and failed, and etcd lost its data. The others sealed another
revision 2, which the first replaced when it returned (`tests/repro/known/revision_changes_after_etcd_loss.py`).

## Cause

Only etcd remembered the decision.

## Fix

Two replicas record each proposal before its decision, with the seal key's id and, as its ballot, the key's revision. An
attempt that did not create the key takes it over first, so the winner has the highest ballot. A seal that finds the
highest proposal to be from another key publishes that manifest, and then its own as the next revision. A proposal from
the same key cannot have won, and is ignored.

A read now also writes a first revision back to a second replica, because after a loss of etcd no room record hides it.

## Cost

A first attempt costs one more write only on a replica that had to copy chunks. A repeated attempt costs one more etcd
commit and round of writes. `TakeState` and `ProposeRequest` have new fields, and an undecided key is no longer empty.

## Tests

`EtcdLoss.RevisionThatWonBeforeTheLossKeepsItsContent`. The model no longer exempts a loss of etcd, and fails with
`IGNORES_PROPOSALS` or `SEALERS_SHARE_BALLOT`.

With two sealers, a crash and a loss of etcd, the first model exceeded 47 million states. It fits since one sealer has priority in a
takeover, only one starts attempts after the faults are over, and a proposal on two intact replicas counts as on all three.

## Rejected options and limits

Paxos with a promise at the fence: a long take's seal outlasts the mixer's timeout, so each retry would defeat the
attempt before it.

## A second loss of etcd

Ballots of different etcd clusters do not compare, so after two losses a proposal from before the first could outrank the winner from between them.
The journal had rejected Paxos as a whole, but a promise per key, instead of per attempt, lets no retry defeat the attempt before it.

Proposals are now ordered by seal id before the ballot. The fence records the id, a replica refuses proposals with a lower one, and a seal that
meets a higher one raises its own and fences again. Ids follow the wall clock only to make that rare. An inherited manifest is proposed with the new key's
id and ballot, and is marked so that the key's later attempts inherit it too. A replica that may have missed a fence accepts no proposal.

This costs 9 bytes in each take's state, and one synced write for the fence of a later revision. Stores of f00763d make no promise.
`EtcdLoss.RevisionThatWonBetweenTwoLossesKeepsItsContent` fails without it in 5 of its 8 seeds. `models/seal_order.pml` checks it with three concurrent attempts,
or four serial ones, and any number of losses; it fails with `ORDERS_BY_BALLOT`. `models/take_store.pml` keeps the simpler order, with one loss.
