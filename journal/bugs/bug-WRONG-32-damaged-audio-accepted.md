# WRONG-32: truncated and corrupt audio files were mixed

## Found by

Independent tester, HTTP API and audio files.

## Symptom

Truncated WebM with video and IMA4 CAF, and WebM, WMA and fragmented MP4 with 4,096 zeroed bytes, were mixed with up to
6 s of silence. Script: `tests/repro/api/damaged_file_accepted.py`. The same damage in about 50 other encodings added
truncated W64, and WMA at two rates.

## Cause

libavformat skips damaged bytes or stops at them, and at most logs that. The decoder silenced the log, and filled the
gap as if the track had been muted.

## Fix

- An error that the Matroska or ASF demuxer logs refuses the file if audio follows it. Otherwise the file's stated
  duration decides, now also with several tracks.
- The sizes that CAF, W64 and ASF headers state are compared with the file's.
- An ASF packet without its marker, or an invalid MP4 box, refuses the file if packets or fragments follow it.

## Cost

None for intact files: 30 public test files gave the same bytes as before.

## Test

`AudioFileTest.RefusesATruncatedFile` and `RefusesADamagedContainer`.

## Attempts and wrong guesses

Refusing every file with a logged error was rejected: a streamed WebM file that ends within a block logs one, and is
documented to be read as far as it goes.

## Still open

Changed samples in a format without checksums or structure, such as PCM or IMA4, cannot be detected.
