# WRONG-44: A frozen store that had been replaced resumed as verified

## Found by

An independent tester, operator's tools.

## Symptom

A frozen store was replaced under its id on another machine, and then resumed. With a peer down, a finished take got
404, and a deleted take and an erased user returned (`tests/repro/operator/resumed_store_displaces_replacement.py`).

## Cause

A process that never restarted stayed verified, and its next report moved the map's address back to it.

## Fix

A report is a compare-and-swap. A store that finds another process's report starts a new incarnation before it reports,
and is damaged because it lacks that report's write mark. So does a verified store that is shown the mark of an
incarnation that its disk does not know.

## Cost

One read of etcd after each failed report. While two processes with one id run, neither becomes verified.

## Tests

`Trust.FrozenStoreThatWasReplacedUnderItsIdIsDamagedWhenItResumes`.

## Rejected options and limits

If the replacement took over the same network address, the resumed store can answer until the first poll or probe shows
it the mark, for up to 400 ms.
