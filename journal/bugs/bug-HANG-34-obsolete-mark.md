# HANG-34: An upload's write mark made a rebuilt store damaged

## Found by

An independent tester of the take store's fixes.

## Symptom

A store got a new disk, was rebuilt, and restarted beside a dead peer within a minute of an upload. Reads then failed
(`tests/repro/known/obsolete_mark_damages_rebuilt_store.py`). The fix of [LOSS-7](bug-LOSS-7-hidden-rollback.md) caused
this.

## Cause

The coordinator kept showing the old disk's mark.

## Fix

It adopts the mark of a later incarnation that has seen the old one and is verified.

## Cost

None.

## Tests

`Trust.MarkOfAnUploadDoesNotOutliveTheRebuildOfItsDisk`.
