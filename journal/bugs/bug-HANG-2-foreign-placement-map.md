# HANG-2: a foreign or old disk replaced the placement map

## Found by

An independent tester, operator's tools.

## How it showed

A fourth store with another cluster's `data_dir` made every take and new room get 503, for good. So did a store that was
restored from an old backup and started first after a loss of etcd.

## Cause

The highest version won everywhere, and versions follow the wall clock. Another cluster's map could be later, and the first
change to a restored old map made it the latest.

## Fix

A map has a cluster id and a list of branches, one for each etcd history in which it was confirmed. `map_lineage.cpp` decides
from those whether one map descends from another, and only a descendant replaces a confirmed map or is taken from a peer.
A map that is written back is unconfirmed. It keeps its version until a read quorum of every replica set reports it: a move
needs two stores of the old set to have synced the later map, so no later map can have moved data then. A store of another
cluster logs an error, answers nothing and keeps its disk. Maps without an id are related if they share a store's
`first_incarnation`, and the leader stamps them.

## Cost

Three new fields in the map; no work on the frame path. After a loss of etcd, no group moves while any group lacks a quorum.

## Tests

`Placement.DiskOfAnotherClusterIsRefusedAndKeepsItsTakes` and `Placement.OldMapOfARestoredDiskDoesNotOutrankTheCurrentOne`
fail without the fix. `tests/repro/operator/foreign_disk_replaces_placement_map.py` and `old_placement_map_wins_after_etcd_loss.py` pass.
`Fault.LossOfEtcdKeepsFinishedTakesAndRecoversOpenOnes` expected an identical map, and now expects exactly one more branch.

## Failed attempts and limits

A random cluster id was rejected on paper: three machines that boot without their mounts after a loss of etcd create a new map,
and would then refuse their own disks. The id is therefore derived from the cluster secret when the map is created.
[WRONG-71](bug-WRONG-71-foreign-disk-joins.md) covers a foreign disk whose map has no id yet.
