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

## When no running node has the map

If etcd is empty and every running node has neither a map nor data, only the configuration can tell the cluster from a new one, which must start (O21).
A store with `is_cluster_initialized` reports that, and no first map is created while such a store is registered. `accept-data-loss` overrides it.
`cuckoo up` sets it once its cluster has been ready, and the deployment guide and the upgrade have it as a step. `Placement.EmptyStoresOfAnInitializedClusterWaitForAnIntactOne`,
`OperatorCanStartAnInitializedClusterAfreshAfterALossOfEtcd` and `RealProcessUpTest.FormsNoNewClusterWithoutEtcdAndTheStoresData` test it.

The opposite default, a marker that every new cluster needs, would stop each script that installs a cluster as f00763d's guide says: its stores are in exactly
the state of empty ones after a loss of etcd. So the bug stays for stores without the setting (`Placement.IntactStoresHandTheirTakesToAMapThatEmptyOnesCreated`,
an expected failure). The intact stores then hand their takes over when they start.
