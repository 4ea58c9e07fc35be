# WRONG-13: Reads reported data loss although every disk was intact

## Found by

An independent tester, take store.

## Symptom

After a power loss in which three of six stores started 25 s late, about 50 of 350 takes got `data_loss`
(`tests/repro/store/data_loss_after_staggered_restart.py`).

## Cause

A move ends once the take states are copied, before the finished takes' chunks. Reads and repairs then asked only the
new replicas.

## Fix

Reads, repairs and seals ask every responsive store after the replicas. While a store of the map is silent, the error is
`unavailable`. The sources are ordered by responsiveness for each page, so a peer that fell silent costs one timeout per
take at most.

## Cost

A chunk that is really lost costs one request per store.

## Tests

`LastCopy.TakesAreReadableWhileAllTheirCopiesAreOnFormerReplicas` and
`LastCopy.ReadAsksAFormerReplicaAndIsUnavailableWhileThatIsSilent`.

## Rejected options and limits

Keeping the earlier replica sets until all chunks are copied: every read would need their quorums for hours.

## The script on overloaded CPUs

It passed 4 of 4 runs on 16 busy cores. On two busy cores it ended in its setup, before any fault: `close` got 404 for one of the 350 rooms. Its singers only upload, so their seats expire after 60 s and the room
closes 120 s later, which the setup had probably exceeded. On one busy core, etcd timed out and seals kept failing for six minutes, as in HANG-22. A failed control was not reproduced.
