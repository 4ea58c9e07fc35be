# Meeting the per-band gate

## Problem

The MDCT engine had 1.4 dB more SNR than libopus, but single bands were up to 0.3 dB below its complexity
0, and [static tuning](mdct-mixing.md) only moved the deficit between bands. Figures are measured margins
over libopus in dB. The tuning set had 84 cases: the recording with three seeds, at 1.25 times its speed
with one, and at 1.85 times with two.

## The observation

Coding noise and concealment error are both proportional to a band's power. A band's SNR is therefore
decided by the few frames where that band is loud, and those differ between bands. The level error gate
counts all frames alike. A rule that depends on a band's power relative to its own mean can thus improve
every band's SNR at little cost in level. A static rule cannot.

## Encoder

Each mix stream keeps 21 mean powers. Packets stay independent, since decoders never see that state.
The minimum over rooms of 2 to 8 without loss, on the benchmark's own input:

| Change, cumulative | Bands 5 to 11 | Band 19 | Band 20 | Level error |
|---|---|---|---|---|
| Before: boosts on peaks, trim 3 in sibilants | 0.02 | 0.17 | -0.09 | 0.022 |
| No boosts, trim 5 | 0.23 | -0.32 | -0.08 | 0.024 |
| Trim from the centroid of the relative powers | 0.42 | -0.15 | -0.09 | 0.034 |
| Boosts where a step removes more noise than its bits add | 0.88 | -0.09 | -0.10 | 0.034 |
| Energy reduction in loud high bands; final weights | 0.86 | 0.14 | 0.39 | 0.012 |

The old boosts took their bits from the middle bands in every frame. We expected quiet frames to pay for
the new rule, so we also measured the mean SNR over all frames and bands. Its margin rose from 0.43 to 0.72.

The top band is noise in both engines, with an SNR of -3 dB. Its gain comes only from making that noise
quieter in loud frames, and the level error gate limits that. A reduction of 1 dB gained 0.13 and one of
2 dB gained 1.1, probably because a dominant voice is already on the same 3 dB lattice.

| Rejected | Result |
|---|---|
| An exact greedy pulse search with refinement | +0.05 overall, +0.03 in the weak bands |
| A constant energy reduction of up to 0.4 dB | +0.15 in band 19 for half of the level margin |
| Coding the top band from 3 eighths per bin | +0.18 there, -0.2 in bands 16 and 17 |
| Four boost steps, or boosts at 0.7 of their cost | The weakest band falls by up to 0.1 |

## Concealment

Over the 42 tuning cases with loss, with the new encoder:

| Concealer | Cases with a band below 0 | Worst band | Worst level error |
|---|---|---|---|
| Unchanged | 7 | -0.44 | 0.000 |
| Attenuate bands above their mean | 5 | -0.44 | -0.008 |
| Also refine the pitch on 256 samples, not 384 | 3 | -0.41 | -0.008 |
| Weight by frequency, time and aperiodicity; amplify quiet bands; decay by aperiodicity | 0 | +0.15 | -0.013 |
| A higher threshold from 2.4 kHz up (chosen) | 0 | +0.09 | +0.006 |

The last two rows also have a smaller energy reduction in the encoder. Attenuation trades level for SNR,
and only the low bands need that trade, because coding noise dominates above them.

We expected better prediction to matter more than gain. It did not: a fractional period changed the mean
margins by under 0.04, and pre-emphasis or a bias to short periods in the search by under 0.07. Longer
history was not tried, since each further frame costs a decode. Loud rooms of eight cost 8% more with 30%
loss and 5% more with 50%.

## Input that was not used for tuning

We ran these inputs once before the last adjustment of the boost weights, except four of the recording's
seeds and one of the speech's. The adjustment used only the tuning set.

| Input | Cases | Passed before | After | Worst band before | After |
|---|---|---|---|---|---|
| The recording, seeds 10, 11 and 20 to 23 | 84 | 72 | 83 | -0.26 | +0.10 |
| Speech at a quarter of its level, seeds 0 and 15 | 28 | 5 | 27 | -0.89 | +0.05 |
| 1.5 times faster | 14 | 12 | 14 | -0.09 | +0.17 |
| 2.2 times faster | 14 | 1 | 3 | -1.10 | -0.27 |
| The synthetic voice | 14 | 5 | 5 | -1.25 | -0.82 |

The level error gate is now the tightest. It causes the misses in the first two rows. The one in speech is
a room of 3 with loss, which the old engine missed by as much, and which the CI test does not include.
The synthetic voice is stationary, so its bands rarely leave their means. We suspect that libopus gains
there from inter-frame energy prediction, which independent packets exclude.

## Other voices

The policy above was tuned on one singer. With real speakers from `ktuberling-data` it passed 4 of 16 cases,
and with a real female singer from `csound-doc` 1 of 14. She lost up to 4.4 dB in one band and missed even
the gate for overall SNR, by 0.6.

| Cause | Change | Its gain |
|---|---|---|
| A high voice has most of its power in one or two narrow bands, and a steady note never leaves its mean | Weigh peaks above the spectrum's lower envelope, with up to three boost steps (c9eeb07, with the next three rows) | Her worst band: -4.4 to -1.9 |
| The top band could not be boosted | Boost it when it is loud | 2.2 times faster, with the peak weights: -0.12 to +0.28 |
| The trim ignored the spectrum's tilt and ended at 7 | A tilt term, and trims from 1 to 8 | A maximum of 7 has 0.18 more below 3.2 kHz than one of 6; 8 was not measured alone |
| The quieter half of a split is coded less accurately | Exaggerate split angles | Up to 0.1 above 2.8 kHz |
| Three boost steps are too few for a pure harmonic | Five steps below 1.6 kHz, and a quadratic weight (6f222e0) | Her worst band below 1.6 kHz: -1.9 to +0.39 |
| The energy floor made digital silence louder than libopus does | A floor 24 dB lower | Level error in speech: -0.12 to +0.02 |
| Concealment adds error below a high voice's fundamental | Attenuate the lowest bands sooner | Mean of the bands below 3.2 kHz: +0.035 |

A mix of two high tones went from 8.5 dB below libopus to 2.8 above, and is now a unit test. The changes cost 2% of
the engine's time.

About 40 constants interact, so we fitted them with an evolution strategy, in four runs on 54 to 78 cases.
It replayed captured mixes through our encoder and decoder, with one case per lane. Its loss was a soft count of margins
below 0.06. Constants without any effect drifted as far as the others in the first run, so single values mean little.

The first held-out set passed 102 of 168 cases (89 before) and exposed the limit of three steps, so it joined the
tuning set. We ran a second set twice. Between the runs, a238f0f repaired the level gate in one of the benchmark's own cases,
which we had missed because our copies of the recording came from another resampler.

| Second held-out set | Cases | Before | First run | Final | Worst band before | Final |
|---|---|---|---|---|---|---|
| The recording | 42 | 42 | 42 | 42 | +0.11 | +0.17 |
| 1.5 times faster | 14 | 14 | 14 | 13 | +0.20 | +0.19 |
| 2.2 times faster | 14 | 2 | 14 | 14 | -0.47 | +0.11 |
| 2.6 and 3 times faster | 28 | 4 | 22 | 22 | -2.26 | -0.75 |
| The female singer, transposed | 14 | 3 | 12 | 12 | -4.93 | -0.16 |
| A choir | 14 | 1 | 6 | 8 | -2.91 | -0.82 |
| Three speakers | 42 | 31 | 31 | 32 | -2.17 | -2.17 |
| The synthetic voice | 14 | 3 | 7 | 7 | -0.86 | -0.38 |

| Rejected | Result |
|---|---|
| Always code the top band above 4, 8 or 22 times its mean | Up to +0.8 there for high voices, up to -0.5 in other bands |
| A trim of 0 | Level error -0.02 for one speaker, and at most +0.13 in any band |
| Reduce the energy of valleys; weigh boosts by the trim | The fit left both near 0 |
| A pulse search that favors large bins | No gain, and -0.1 when stronger |
| Concealment biased to short or to long periods | Within 0.04 |

Wrong guesses:

- Inter-frame prediction is not why libopus wins on the synthetic voice. Without it, libopus loses only about 0.08.
- We then blamed the click where a shifted copy wraps around, but fading it out enlarged the deficit. Up to 2 dB
  in the top band came from the benchmark's first analysis frame, which starts with a step. We left the benchmark as it is.
  Without that frame, 0.2 to 0.4 remain from 8 to 15.6 kHz, beside a surplus of 0.7 below 1.6 kHz.
- The level error in speech was not caused by the silence threshold. Lowering that by 30 dB did not reduce it.

What is left is mostly concealment. Its mean margin is above 1 dB, but a clip of 4 to 15 s has few losses, and one of them
can decide a band or an onset. The female singer's own 4 s passed 3 of 7 cases without loss and none with it, at 6f222e0. A choir has
no single pitch period to repeat.
