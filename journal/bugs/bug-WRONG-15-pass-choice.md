# WRONG-15: a second pass choice cancelled the first

## Found by

Independent tester, HTTP API and downloads.

## Symptom

With a verse in segment 3, a chorus in segment 4 and then the whole song again, `pass=2:3,2:4` rendered the verse from
the last pass. Script: `tests/repro/api/pass_choice_ignored.py`.

## Cause

The renderer took the last choice whose range covers a position. A choice without a range covers the whole song, also
where its pass has no frame.

## Fix

A position gets the frame of the last choice that has a frame there. A renderer version is now part of every ETag,
because the same request can give other bytes than before.

## Cost

Every download's ETag changes once. During a rolling upgrade, a resumed download can restart from its beginning.

## Test

`ExportTest.ALaterChoiceWinsOnlyWhereItsPassHasFrames`.
