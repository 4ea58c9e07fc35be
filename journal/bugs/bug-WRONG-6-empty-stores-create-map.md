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

If etcd is empty and every running node has neither a map nor data, only something outside `data_dir` can tell the cluster from a new one, which must start (O21).
A store with `is_cluster_initialized` reports that, and no first map is created while such a store is registered. `accept-data-loss` overrides it.
`cuckoo up` sets it once its cluster has been ready, and the deployment guide and the upgrade have it as a step. `Placement.EmptyStoresOfAnInitializedClusterWaitForAnIntactOne`,
`OperatorCanStartAnInitializedClusterAfreshAfterALossOfEtcd` and `RealProcessUpTest.FormsNoNewClusterWithoutEtcdAndTheStoresData` test it.

Without any setting, a store now also creates a file under `$XDG_STATE_HOME` once it is ready, named by the secret's cluster id and its `data_dir`, and later takes that file for the setting. The systemd unit puts it outside the data disk.
That closes the bug for missed mounts and replaced data disks: `tests/repro/operator/missed_mounts_form_new_cluster.py` got 404 and a complete erasure before, and gets 503 now. It costs one empty file per store, and
a cluster that is wiped whole but keeps its secret and paths needs `accept-data-loss`.

## Gaps in the marker

| Gap | Found by | Fix | Test |
|---|---|---|---|
| The first start after step 2 of a secret rotation looked only for the new secret's marker, and the intact disks were then refused | An independent tester, operator's tools | The markers and cluster ids of all accepted secrets count | `tests/repro/operator/marker_lost_at_secret_rotation.py`, `Placement.DisksThatMissedARotationJoinANewMapWhileTheirSecretIsAccepted` |
| Without `HOME`, the marker and the CLI's spool went to the working directory | A review | The account's home directory is used. If that is not writable, the store warns and writes no marker | `StateDirectory.IsInTheAccountsHomeDirectoryWithoutTheVariables` |
| New store machines formed a cluster beside mixers and coordinators that had restarted on their old ones | A review | Those keep a marker too, named by their `cluster_secret_file`, and register with it. `accept-data-loss` on every store overrides it, and is now needed if a wiped cluster keeps its secret and only changes its `data_dir` | `tests/repro/operator/new_machines_form_new_cluster.py` |
| A mixer or coordinator that could not write its marker advised `is_cluster_initialized`, which it refuses | An independent tester of that fix | The warning names the setting for stores only | None: only the text changed |

## Three old backups

A review suspected 404s after old backups are restored. A simulation of 135 combinations (3 to 6 stores, 1 to 3 backups, with and without a loss of etcd) showed passing 404s only if etcd is lost and three stores
have backups from before a move. They wrote their old map back, formed a quorum under it, and confirmed it before the other nodes could replace it.

Under an unconfirmed map, a read now needs a verified store. Without one, the map is confirmed only after 6 s. After a loss of etcd and a restart of all of a group's stores, its takes therefore get 503 for 5 s.
`Placement.RestoredBackupsHideNoTakeOfStoresThatStartWithThem` fails without that. If every node with the later map starts after that time, the three cannot tell this from a cluster that was restored whole
(`KnownIssueThreeRestoredBackupsHideTheTakesOfStoresThatStartLater`).

## What remains, and why

Run 1 installs a new cluster on new machines as f00763d's guide says. In run 2, etcd is lost, every node is down, and the operator installs the same files on new machines in the same way. Every running node has the same state and
receives the same messages in both. In run 1 they must form a cluster (O21), answer 404 and complete an erasure, so they do in run 2. No default can close that; only a step that the operator takes in one of the two runs can, and the setting is that step.
`Placement.IntactStoresHandTheirTakesToAMapThatEmptyOnesCreated` and `KnownIssueErasureUnderAMapThatEmptyStoresCreatedIsVoid` are the expected failures. `KnownIssueDisksWithoutClusterIdsNeedAnOperatorInANewMap` stands for disks of f00763d, with disks that today's code wrote without cluster ids. The intact stores hand their takes over when they start.

**State: no fix is possible** for that run, nor for three old backups that start first. A node whose state directory is unwritable counts as a new machine, and warns about it.

**Outcome.** Fixed by [cluster-incarnation.md](../cluster-incarnation.md): only `cuckoo cluster init` permits a first map, and `cuckoo cluster recover` waits for every store that the operator names. The markers, the setting and unconfirmed maps are deleted.
