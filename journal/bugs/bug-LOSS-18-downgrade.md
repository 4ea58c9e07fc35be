# LOSS-18: A 0.1.0 store deleted later revisions

## Found by

The developers, by reading the code. The changelog warned of it.

## Symptom

A 0.1.0 store that is started on a newer data directory deletes every chunk that a take's first manifest does not list.

## Cause

Revisions changed the meaning of the directory without changing its version.

## Fix

The store creates the empty file `takes-v1.revisions`. Version 0.1.0 refuses a directory with any other name than
`takes-v1` that starts with `takes-v`.

## Cost

Every earlier version refuses the directory, also those that know revisions. To go back to one of those, delete the
file.

## Tests

`ThreadedDisk.DirectoryHasAnEntryThatVersionsWithoutRevisionsRefuse`.

## Rejected options and limits

Renaming the directory to `takes-v2` would break operators' backup scripts.
