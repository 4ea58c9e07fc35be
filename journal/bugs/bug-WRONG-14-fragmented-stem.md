# WRONG-14: downloads omitted everything after a stem's 10,000th range

## Found by

Independent testers, HTTP API and privacy.

## Symptom

A client saved every other frame for 402 s, and then 500 consecutive frames. The download had none of the 500, with
status 200, and `ranges` did not list them. Scripts: `tests/repro/api/fragmented_stem_silent.py`,
`tests/repro/privacy/fragmented_stem_cut_in_download.py`.

## Cause

A manifest lists at most 10,000 ranges of a stem and 100,000 of a take, so other singers could truncate a stem too. It
sets `are_ranges_truncated`, which the coordinator dropped. The renderer derives its passes and the file's length from
`ranges`. `holes`, `missing_ranges` and `undeclared_from` ended at the same position.

## Fix

For a take's summary and its downloads, `TakeReader` reads a truncated stem's frames and lists all its ranges. The other
three fields are recomputed by the code that the stores use, now in `store/client/stem_ranges`. Results are cached by
the stem's hash. Stored takes are repaired too.

## Cost

No format change. The first request for such a take reads the truncated stems once, and fails if one of their chunks is
unreadable. Its summary grows with the number of ranges. Other takes are unaffected.

## Test

`TakeApiTest.AFragmentedStemListsEveryRange` and `RevisionDownloadTest.AFragmentedStemIsRenderedToItsEnd`.

## Attempts and wrong guesses

Per-segment bounds in the manifest were considered and not built: they repair neither stored takes nor `ranges`. Merging
ranges across gaps would make an upload acknowledge frames that are not stored.
