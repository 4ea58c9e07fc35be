# MISS-24: intact audio files were refused

## Found by

Independent tester, HTTP API and audio files. The WAV cases came from earlier runs on public test files.

## Symptom

"It contains no samples" or "its format is not recognized", for the files below. Scripts:
`tests/repro/api/valid_file_refused.py`, `tests/repro/api/common_audio_files.py`.

## Cause

Limits of FFmpeg 5.1's libraries.

## Fix

| File | Limit | Fix |
|---|---|---|
| AAC or FLAC behind a 1.4 MB cover | The probe reads 1 MiB | Leading ID3v2 tags are skipped |
| AIFF written to a pipe | Its sizes are 0 | They are derived from the file's size |
| 32-bit FLAC | Not implemented | libFLAC decodes it |
| Big-endian extensible WAV; WAV of 33 to 64 bits | Not implemented | A small PCM reader |
| Shorter than the resampler's filter | libswresample returns nothing | It is padded with silence, and the output is cut |

## Cost

`cuckoo-decode` links libFLAC, which libsndfile already needed. The first four fixes need a regular file, not a pipe.

## Test

`AudioFileTest.SkipsATagWithALargeCover`, `Reads32BitFlacOnlyIfItIsIntact`, `ReadsBigEndianAndWideWav`,
`ReadsAFileThatIsShorterThanTheResamplingFilter`, and the `StreamedAiff` format.
