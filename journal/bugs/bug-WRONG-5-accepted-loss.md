# WRONG-5: `accept-data-loss` gave up the intact last replica

## Found by

An independent tester, operator's tools.

## Symptom

Two stores accepted their loss while the third rebooted. After 15 s its takes got 404, and an erasure was complete but
came undone (`tests/repro/operator/accepted_loss_gives_up_last_replica.py`).

## Cause

The file gave the trust "presumed", and two such stores need no absent third.

## Fix

Such a store is "unchecked", and says in its polls that it accepts a loss, also after a restart, until it is verified.
Two of them are no quorum without the third.

## Cost

If all three disks are lost, all three stores must be started with the file. One such store waits until a silent peer is
lost, not just absent. Two additive fields.

## Tests

`Trust.StoresThatAcceptALossWaitForTheLastReplica`.
