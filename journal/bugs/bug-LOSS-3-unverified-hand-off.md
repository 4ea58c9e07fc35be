# LOSS-3: A hand-off deleted the last intact copy

## Found by

An independent tester, take store.

## Symptom

A chunk was corrupt on all three replicas. The former replica that the runbook says to start deleted its intact copy: 6
of 8 takes were lost (`tests/repro/store/hand_back_deletes_last_copy.py`).

## Cause

A replica confirmed an offer on its index keys, unless the scrubber had already marked the take.

## Fix

Every offer runs `repair_take`, which verifies each checksum and copies from the offering store first. The verification
can outlast the call, so a replica remembers it for 10 minutes, for that source, epoch and incarnation. The source
repeats an offer while a replica is still working on it.

The same mistake deleted a candidate manifest, or an unreferenced chunk of a take with an erasure, after one failed
read. Both now need a read that succeeded and did not match the checksum.

## Cost

A move reads each take once more on all three replicas, within `repair_mb_per_s`.

## Tests

`LastCopy.FormerReplicaHandsBackWhatNoScrubberHasFoundCorrupt`, also at a rate at which the verification outlasts the
call.

## Rejected options and limits

Remembering the result without repeating the offer: a pass over a large store takes longer than any lifetime that is
safe, so long takes would never be handed off.
