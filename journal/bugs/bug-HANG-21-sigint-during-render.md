# HANG-21: SIGINT took 20 s to stop a coordinator that rendered silence

## Found by

Independent tester, HTTP API and downloads.

## Symptom

During the Opus mix of a take that begins at position 3 hours, SIGINT ended the coordinator after 19 to 23 s. Script:
`tests/repro/api/sigint_waits_for_render.py`.

## Cause

Only a frame read noticed that the render queue was closed, and silence needs no read.

## Fix

The cancellation check of each block fails once the queue is closed.

## Cost

None.

## Test

`RevisionDownloadTest.ARenderingIsCancelledWhenItsQueueIsDestroyed`.

## Attempts and wrong guesses

The test still failed after that change: the check ran per stem, so the mix of a take without singers, as after their
erasure, could not be cancelled at all. The renderer now also checks before it loads any block.
