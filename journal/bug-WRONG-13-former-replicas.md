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
