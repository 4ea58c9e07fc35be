# WRONG-6: empty stores created a new map after a loss of etcd

## Found by

An independent tester, operator's tools.

## How it showed

Three empty stores started 10 s before the intact ones. Reads got 404, and an erasure was complete with 0 takes.

## Cause

Only stores wrote a map back. Running mixers and coordinators had the true map, and dropped it for the later version.

## Fix

Every node's `PlacementCache` writes its map back when its watch shows that etcd lacks it. The first map waits 1.5 s for that, or
6 s if etcd has only just begun to answer.

## Cost

A new cluster's first start takes about a second longer. Stores no longer read the map every 3 s.

## Tests

`Placement.EmptyStoresCreateNoMapWhileARunningNodeKnowsOne` fails without the fix.
`tests/repro/operator/empty_stores_create_map_after_etcd_loss.py` passes.

## Failed attempts and limits

A wait of 1.5 s alone failed the test: a watch on a member that dies silently ends only after 3.5 s.

If etcd is empty and every running node has neither a map nor data, their state equals that of a new cluster, which must start
(O21). This case is open. A one-time marker for a new cluster, as etcd has, would tell the two apart, and is not built. The intact stores then hand their takes over when they start
(`Placement.IntactStoresHandTheirTakesToAMapThatEmptyOnesCreated`), and the runbook gives the order that avoids this.
