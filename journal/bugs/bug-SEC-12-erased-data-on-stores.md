# SEC-12: An erased user's hash or audio stayed on the stores

## Found by

The developers, by reading the code. An independent tester of the known issues reproduced it on real processes.

## Symptom

The hash of an erased user's id stayed in the index files (`tests/repro/known/erased_user_hash_left_on_stores.py`). A
`damaged-*` directory with their audio stayed for good if any peer restarted during the rebuild
(`erased_audio_left_in_damaged_directory.py`).

## Cause

RocksDB keeps old values and deleted keys until a compaction happens to reach them. A peer's restart counted as damage.
The seal key also put the hashes into etcd's files.

## Fix

A write that removes a user from a take sets a record, and a background thread then flushes the index and compacts the
take states and user indexes. Each store persists how long it has run without damage, so a mere restart no longer keeps
a peer's directory. The seal key has no users.

## Cost

A compaction of about 300 bytes per take (calculated) after erasures, deletions and hand-offs, for at most a twentieth
of the time. It waits while the disk lacks the space. RocksDB writes a new manifest at each flush.

## Tests

`ThreadedDisk.HashOfAnErasedOrDeletedUserLeavesEveryFile`,
`Removal.RestartOfAPeerKeepsQuarantinedFilesOnlyIfThatPeerWasDamaged` and `EtcdLoss.SealKeyHasNoUserHash`.

## Rejected options and limits

The first attempt left the hash on disk: a new manifest starts with the tables from before its change, and quotes their
last keys. A second flush replaces it.

## A restart during the rebuild

The directory's name, and the knowledge that the peers had stayed intact, were only in memory. Each store now persists the incarnation in which it was last damaged. Once
every peer has answered, the rebuilding store records those with the directory's number in its `DiskIdentity`. After a restart it deletes the directory if the same peers are verified
and still report them. `Removal.RestartDuringTheRebuildKeepsQuarantinedFilesOnlyIfAPeerWasDamagedOrRemoved`, `ThreadedDisk.QuarantinedFilesCanBeDeletedAfterARestart` and
`tests/repro/known/restart_in_rebuild_keeps_damaged_directory.py` test it.

If a peer is silent, the store records the same from the reports in etcd, which now have that incarnation and the time since. That costs one read of the reports a second until it succeeds or the rebuild ends
(`Removal.RestartBeforeEveryPeerHasAnsweredKeepsQuarantinedFilesOnlyIfAPeerWasDamaged`).

An independent tester of the operator's tools found that a peer which had merely restarted reported no such time, as after a power loss. Its report now has the time. The deletion still waits until that peer is verified without damage
(`Removal.RestartBesideAnUncheckedPeerKeepsQuarantinedFilesOnlyIfThatPeerWasDamaged`, `tests/repro/operator/restart_beside_unverified_peer_keeps_damaged_directory.py`).

The directory still stays, and erasures still report that (S18, P9), if a peer is damaged or removed, because it may then hold the last copy. It also stays if the store restarts before either etcd or every
peer has answered (`Removal.KnownIssueRestartBeforeEtcdOrEveryPeerHasAnsweredKeepsQuarantinedFiles`). The time in the directory's name would cover that, but a wrong clock could then delete a last copy.
S18 allows the directory to stay after a restart.

## A take with lost chunks

The directory stays while the store holds any take with lost chunks, because it may have them (`tests/repro/operator/old_lost_chunk_keeps_damaged_directory.py`). No fix was tried: a manifest does not say whether
its loss precedes the quarantine, and a wrong guess from the clocks would delete a last copy.

A reviewer noted that nothing told the operator. `cuckoo_store_quarantined` and the alert `CuckooStoreKeepsDamagedFiles` now do (`Removal.MetricShowsQuarantinedFilesUntilTheyAreDeleted`, `tests/system/alerts_test.yml`). The bug stays open.

## Outcome

A manifest now records whether every store was searched for its lost chunks, so an earlier loss no longer keeps the directory (`Removal.QuarantinedFilesAreKeptOnlyIfAChunkWasLostAfterTheQuarantine`).
The rest is a limit. If a peer was not verified from the quarantine until the comparison, its disk can be an older one, and the directory the last copy
(`Removal.QuarantinedFilesAreKeptIfARolledBackPeerHasLostTheOtherCopy`). The records of damage above could not rule that out, and are removed; see [the quorum rule without exceptions](../take-store-quorum-without-exceptions.md). Erasures then report `is_complete: false`, and an alert fires.
