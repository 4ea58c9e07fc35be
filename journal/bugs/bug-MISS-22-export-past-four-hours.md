# MISS-22: take export failed on frames past position 4 hours

## Found by

Independent tester, HTTP API and downloads.

## Symptom

An offline singer uploaded 10 s from position 3:59:58, and `take export` exited with 2. Script:
`tests/repro/api/export_fails_past_four_hours.py`.

## Cause

The route that reads a range of frames accepted positions of up to 4 hours, while uploads reach 8.

## Fix

The route accepts every position that the renderer reads: up to 12 hours.

## Cost

None. The OpenAPI range of `first_frame_index` is wider.

## Test

`TakeApiTest.FramesAreReadableAtEveryPositionThatAnUploadCanHave`.
