# WRONG-42: files off by an encoder's delay, and the wrong pass

## Found by

Developers, from reading; see [audio files](audio-files.md) and [passes](passes.md).

## Symptom

Suspected: an MP3 or AAC file that does not state its delay is off the beat, and the renderer chooses a pass in which
the singer did not sing.

Reproduced: an HE-AAC stream without a stated delay was 83 ms late, against a promise of 25 ms. No HE-AAC encoder was
available, so the stream is FFmpeg's AAC at half the rate, delayed like Apple's and marked as HE-AAC.

## Cause

The decoder removed 1,024 samples from any AAC. HE-AAC runs the codec at half the rate, and its decoder adds 962
samples.

## Fix

It removes 5,186 samples from HE-AAC. That is [Apple's delay](https://github.com/nu774/qaac/issues/84), and within 3 ms
of the [105 ms reported for Fraunhofer's encoder](https://github.com/mstorsjo/fdk-aac/issues/170).

## Cost

None.

## Test

`AudioFileTest.RemovesTheUnstatedDelayOfHeAac`.

## Attempts and wrong guesses

The guess that the choice among three or more passes depends on block boundaries was wrong, or the case is rare: 40
random takes of four passes gave the same 40,000 packets by blocks and whole.

## Still open

- Encoders differ in their delay, and a file that does not state it holds no record of it. Apple's plain AAC stays 1,088
  samples late: 25 ms at 44.1 kHz, and more at lower rates.
- A stream without a stated length that is cut between frames equals a shorter intact one.
- A cough or a leaking backing track above -35 dBFS counts as singing, and a silence of over 2 s keeps the earlier pass.
  That is the promised rule, so it is unchanged; the `pass` parameter overrides it.
