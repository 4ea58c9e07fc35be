# WRONG-12: A transient read error sealed saved chunks as lost

## Found by

An independent tester, platform.

## Symptom

With `pread` failing for 10 s on all three stores, revision 1 had none of the saved frames
(`tests/repro/platform/transient_read_error_seals_empty_take.py`).

## Cause

A failed read looked like an absent or corrupt blob.

## Fix

The disk counts failed reads, and `FetchBlobsResponse` reports them. `Repairer::confirm_loss` is the one place that
declares a blob lost, and refuses while a read error may hide a copy.

## Cost

One additive field. A permanent bad sector under the last copy of a chunk delays its take's seal by `lost_timeout_s`
instead of 5 s.

## Tests

`LastCopy.SealWaitsForTheEndOfReadErrors`, `LastCopy.ChunkThatStaysUnreadableIsSealedAsLostAfterTheLostTimeout` and
`ClosedSegment.FailedReadCountsAsAnErrorButAMissingFileDoesNot`.

## Rejected options and limits

Failing the disk job would prevent the repair of a bad sector. Waiting without a limit would let one sector keep a whole
take unreadable and undeletable. After the limit the manifest lists the block in `lost_ranges`, and a copy that becomes
readable makes a new revision.
