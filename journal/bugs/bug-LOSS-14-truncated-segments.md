# LOSS-14: A restored store was up without its chunks

## Found by

An independent tester, operator's tools.

## Symptom

A store was restored from a copy whose `index/` was newer than its `segments/`. It was `up` while it lacked up to 6 of 8
takes, and a rebuild from it lost them (`tests/repro/operator/restored_store_up_without_chunks.py`).

## Cause

The comparison after a restart trusts the index. Only the scrubber looked at the segment files, and a pass can take a
day.

## Fix

Each incarnation compares the size of every segment file with its reverse index, and marks the takes whose live blobs
end after the file. The store is not verified before that. The eraser deletes the reverse index of a segment without
live blobs, so that files that were deleted on purpose cost no look-ups.

## Cost

Two index seeks and a few `stat` calls per segment file at each start, during the 5 s that the comparison waits anyway.
Not measured on a large store.

## Tests

`LastCopy.StoreWhoseIndexIsNewerThanItsFilesIsActiveOnlyOnceItIsRepaired` and
`ClosedSegment.FileSizesRevealMissingBlobsButNotDeletedOnes`. The first version of the former passed without the fix,
because the scrubber's first step reached the damage.

## Rejected options and limits

Verifying every take after a rollback: 11 hours for 4 TB at the default rate (calculated), and it needs a write mark to
reveal the rollback.
