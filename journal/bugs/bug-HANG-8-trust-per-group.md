# HANG-8: An untrusted store blocked unrelated takes

## Found by

The developers, with `seeds --store-outages`, and an independent tester, take store.

## Symptom

A wiped store with one silent peer, or a restarted full store, counted in no group, so one more store down stopped
unrelated takes (`tests/repro/known/rebuilt_store_blocks_unrelated_takes.py`,
`tests/repro/store/restarted_full_store_serves_no_reads.py`; seeds 31000014, 31000087, 31000189, 31000276 and 31000345).

## Cause

Trust was one value per store. One failed copy voided the scan of all groups, and so did each move. The comparison also
began up to 400 ms later than it could.

## Fix

Trust is per group, and reads need only the take states. A failed copy fails its own group. A scan outlives a move, and
replica sets that were formed after the restart need no comparison. The scans start as soon as the old acknowledgements
have expired.

## Cost

Polls and listings carry a list of groups while a store is not verified. Earlier versions ignore it.

## Tests

`Trust.WipedStoreCountsInExactlyTheGroupsThatItHasCompared`,
`LowSpace.RestartedStoreVotesInReadsButNotInTheSealOfATakeThatItCouldNotCopy` and `models/group_trust.pml`. The five
seeds pass (simulated).

## Rejected options and limits

An earlier attempt shortened the life of an acknowledgement from 5 to 4.5 s. That is unsafe while writers of an earlier
version run, and the seeds pass without it.
