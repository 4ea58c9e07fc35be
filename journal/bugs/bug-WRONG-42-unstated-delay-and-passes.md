# WRONG-42: files off by an encoder's delay, and the wrong pass

## Found by

Developers, from reading; see [audio files](../audio-files.md) and [passes](../passes.md).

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

Plain AAC loses 1,024 samples only if its first packet has FFmpeg's signature or sound, and otherwise Apple's 2,112. From 22.05 to
32 kHz it loses their mean, which is within 25 ms of both. Apple's delay used to leave 34 ms at 32 kHz and 68 ms at 16 kHz.

FFmpeg omits its signature with `-flags +bitexact`, and such a stream that started with silence was 68 ms early at 16 kHz. An earlier
argument called it indistinguishable, but only the test's imitation of Apple was. Real packets of silence differ: FFmpeg's have a global gain of 140,
VisualOn's of 164, and Apple's, by published samples, of 104. The decoder now recognizes FFmpeg's. Dither counts as sound too, because a longer delay
leaves exact zeros.

## Cost

None.

## Test

`AudioFileTest.RemovesTheUnstatedDelayOfHeAac` and `AacDelayTest`, which imitates the other encoders with FFmpeg's.

## Attempts and wrong guesses

The guess that the choice among three or more passes depends on block boundaries was wrong, or the case is rare: 40
random takes of four passes gave the same 40,000 packets by blocks and whole.

The first version went by the signature alone. A stream cut with `-ss 1 -c copy` lacks it, and became 47 ms early instead
of 24.

## Still open

- Below 22.05 kHz, the delays of 1,024 and 2,112 samples are over 50 ms apart, so no one value is within 25 ms of both. An unknown
  encoder with a short delay can write the same bytes as Apple's does for a song with less leading silence, so no decoder is right for both.
  Expected failure: `AacDelayTest.AnUnnamedEncoderWithTheShortestDelayIsEarlyAt16Khz`.
- A stream without a stated length that is cut between frames equals a shorter intact one.
- A cough or a leaking backing track above -35 dBFS counts as singing, and a silence of over 2 s keeps the earlier pass.
  The promise defines singing as any 100 ms above that level, so a test for pitch would break it, for a whisper or a
  beatboxer. A prototype that required three periodic frames kept all 34 sounds of a real recording and rejected a noise burst, but also
  rejected all 34 once they were noise with the same envelope, like a whisper. The `pass` parameter overrides the rule. Expected failure: `ExportTest.ACoughReplacesTheEarlierPass`.
- A take's link figures lack what a mixer counted in the second before it crashed, as the promise says. Only that process
  knew which frames were late, and its last message can always be lost. A quiet room's counters were read once a second and sent once a second, which lost up to 2 s.
  They are now sent every 250 ms, and a new longest gap is read within 250 ms, so a crash loses 1.25 s of counts and 0.5 s of that gap
  (`TakeLinksTest.FiguresHaveAGapThatEndsHalfASecondBeforeACrash`). That costs up to three more requests a second to each peer. Expected failure: `TakeLinksTest.FiguresOmitAGapJustBeforeACrash`.
- On several hosts, all violations of `alignment` were in one shard, whose mixes had shrunk to 32 bytes. A simulated quartet behind a downlink of 50 kbit/s repeats them: 9,935 in 10,281 cases,
  and 5 of `mix_complete` for noise in an empty seat's band. The markers do not survive that bitrate, but voices do: such a mix matches the sum of its voices at no offset, by 12 to 15 dB with both engines
  (`MixEngineTest.SmallestMixStaysAligned`).
  An attempt to judge those mixes by their voices failed. A prototype subtracted the other voices from 668 decoded mixes of 32 bytes, which match their sum by only 5.6 dB, and searched 30 ms for each voice.
  A note repeats with its pitch, so in single frames the best fit was over 10 ms off in 865 of 1,961 correct cases. A threshold without false alarms missed 97% of planted offsets of 12 ms, and 83% of those of 20 ms.
  Windows of 5 frames missed 18% of the former, and windows of 25 none. But the promise is a maximum over frames, and such a window would hide a few misplaced ones, so the checker stays too strict.
  The false violations of `mix_complete` have no test, because a run has so few that it would depend on chance.
- That shard's load generator was up to 637 ms late, more than a seek's notice period, which seemed to explain its violations of `seek_position`. But in three network namespaces, ten pauses of
  one shard for 0.7, 0.8 or 1.2 s gave none in 1,221 cases. The few violations of `mix_complete` in runs with taps are not traced either.
  [A later entry](bug-WRONG-42-violations-on-several-hosts.md) closes these last two items.

## Outcome for files, passes and link figures

An assumed delay gets a warning, and the user can give an offset. Link figures have `is_partial` if the take's primary changed.
A cough is sound by the documented rule, both passes stay stored, and `pass` chooses the other.

## Coughs and leaking backing tracks

A later review listed the cough as a wrong answer again. Pitch alone had failed because it rejects a whisper, so the rule now uses more than that, and only where the earlier pass was sung.

| Sound | What tells it from a performance |
|---|---|
| A cough | It has no pitch, under 1.5 s of sound within 4 s, and under six onsets |
| Steady noise | It has no pitch, under three onsets, and is 6 dB below the earlier voice |
| A backing that leaks into both passes | It is 6 dB below the earlier pass, and over 30% of its power is in bins of 25 Hz that equal the earlier pass's within 1.5 dB |

The share of 30% was chosen on synthetic signals. At 20%, over a window of 1 s, singing that was only 4 dB above the leak lost a third of its frames. At 35%, a leak 19 dB below the voice passed for 0.5 s.

It was then checked on 30 s of real solo singing (vocadito's first clip) at -20 dBFS. The later pass was that clip, slightly retuned, and the leak a mix of three transposed copies with pink noise. Of 1,500 frames, the later pass replaced (measured, before and after the change):

| The later voice | No leak | A leak at -38 dBFS | A leak at -30 dBFS |
|---|---|---|---|
| -20 or -26 dBFS | 1,477, 1,477 | 1,477, 1,477 | 1,477, 1,477 |
| -32 dBFS | 1,476, 1,476 | 1,476, 1,476 | 1,476, 394 |
| -38 dBFS | 1,013, 1,013 | 1,455, 1,261 | 1,460, 0 |
| Silent | 0, 0 | 366, 0 | 1,458, 0 |

So singing that is no louder than the leak can now be taken for the leak.

**Still open:** music with a pitch that leaks only into the later pass has nothing to be compared with, and counts as singing. The song's track would be such a reference, but stems are rendered without it. Expected failure: `VoiceActivityTest.ABackingThatLeaksOnlyIntoTheLaterPassDoesNotReplaceSinging`.

**Cost.** A whisper of under 1.5 s no longer replaces a sung phrase. Where passes overlap, 220 frames of context are read instead of 160. The renderer's version rises, so kept files are rendered again.

**Tests.** `VoiceActivityTest`. `ExportTest.SoundWithoutPitchReplacesTheEarlierPass` asserted the bug, and is now `ACoughDoesNotReplaceTheEarlierPass`; the whisper that it stood for has its own test.
