# WRONG-47: big-endian WAV files were decoded as noise

## Found by

Developer, while testing the fix of [MISS-24](bug-MISS-24-intact-audio-refused.md).

## Symptom

A RIFX file of 16 or 24 bits was accepted, and had a correlation of about 0.02 with its source.

## Cause

FFmpeg 5.1 reads its header as big-endian and its samples as little-endian.

## Fix

The PCM reader that MISS-24 added decodes every big-endian PCM WAV file.

## Cost

None.

## Test

`AudioFileTest.ReadsBigEndianAndWideWav`.
