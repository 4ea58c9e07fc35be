# The CELT engine on Intel: stalls and dependency chains

## Problem

The engine was 10.0 of a live mixer's 21.9 us per singer-frame, and 1,000 singers a core leave it about 5.
[Earlier rounds](celt-vectorization.md) tuned it on Zen 5. This one ran on a Xeon of model 207, in a shared VM without hardware counters.

## Method

Each build was a shared library, and one process alternated between them in every call, with 256 kB of other data written before each.
It mixed 1,000 members for 100 frames, in batches filled as a mixer fills them, and compared every packet with the old engine's.
Identical builds usually differed by under 0.5%, but by up to 2.8% in the first run. All figures are measured unless labelled. No live mixer was measured.

## Roofline

| | Per member-frame, in loud rooms of eight with 10% loss |
|---|---|
| A 512-bit addition | 0.20 ns: two per cycle at 2.55 GHz |
| Instructions with AVX2, by Callgrind | 49,000 before; 45,400 before the last row of the next table |
| Those at 6 per cycle; at 3, beside a busy hardware thread | 3.0 us; 5.9 us (extrapolated) |
| About 15,000 vector operations with AVX-512, estimated from the loops | 3 us (extrapolated) |
| Now | 6.3 to 6.9 us with AVX-512, 9.7 to 10.0 with AVX2 |

The codeword kernels take about 60 cycles for a row of 50 operations, or 40% of the ports' rate. The profile is flat: expanding codewords 16%,
searching them 13%, the three traversals 21%, transforms and peaks 13%, and side information 9%.

## Each change's own gain

In % of the old engine's time, against the row above, in one run each. "Eight" is the load generator's voice in rooms of eight with 10% loss.
"Recording" is vocadito in the reference room sizes.

| Change | Eight | Recording | Eight, AVX2 | Recording, AVX2 |
|---|---|---|---|---|
| The limiter's de-emphasis as gains of the bins and two taps | -2.0 | -2.5 | -1.0 | -0.6 |
| Transpose codewords in tiles of four elements, addressed by one base and 32-bit offsets | -1.4 | -1.5 | -1.2 | -0.7 |
| A masked addition in the search tree | -0.7 | -0.8 | +0.2 | -0.2 |
| Coarse energies in lanes, together with storing a member's rarely read state apart | -3.8 | -5.1 | -2.8 | -4.0 |
| Band norms in lanes, as a factor of each codeword's gain | -1.2 | -1.7 | -1.1 | -1.2 |
| The second traversal uses the planned symbols behind a branch | -0.3 | -0.5 | -0.7 | -1.0 |
| 16-bit products; no `rep stos`; logarithms in their own loop | -1.3 | -1.1 | -1.2 | -0.8 |
| Three phases for each symbol of a traversal | -2.1 | -2.2 | -1.5 | -1.6 |
| The boosts' limit as a branch; a polynomial cosine; no copy of the post-filter | -1.0 | | -0.6 | |
| The transform's tables in call order, and its columns in shuffle order | +0.1 | 0.0 | -0.8 | -0.7 |

In total, in three runs, as the ranges in us:

| Case | Before | After | Change | With AVX2 |
|---|---|---|---|---|
| Reference sizes, the load generator's voice | 6.1-6.6 | 5.2-5.6 | -15 to -16% | -10 to -11% |
| Recording | 6.7-7.0 | 5.7-6.0 | -15% | -11% |
| Reference sizes, 13 lanes a call | 7.9-8.2 | 6.8-7.1 | -13 to -14% | -9 to -10% |
| Eight | 7.3-8.0 | 6.3-6.9 | -13 to -14% | -9 to -10% |
| The calibration, which fills 24 of 32 lanes | 9.0-9.2 | 7.9-8.0 | -12 to -13% | -9 to -10% |
| Eight, with prediction at 80 kbit/s | 9.5-9.9 | 8.7-9.1 | -8 to -9% | -7% |

Of the packets, 0.1 to 0.3% differ from the old engine's, and 1.5% in the calibration. Products round differently, and the limiter's filter
now starts from the mirrored signal instead of zero. `mix_quality_benchmark` prints the same figures on vocadito. On the speech of `alsa-utils`,
one level error rose from 1.264 to 1.265 dB, and all other figures are the same. On emulated arm64, 2,520 frames decoded with the same final ranges as on x86.

## What failed

| Option | Result |
|---|---|
| A bound that skips the limiter's transform: the peak below 3 kHz plus 10%, plus the amplitudes above | Not built. It would skip 13% of the transforms in the reference sizes, 44% on the recording and none in rooms of eight. Noise makes a sum of amplitudes useless: the present bound is 3 to 5 times the peak, and the median peak is 0.6 to 0.9 of the ceiling |
| Tiles with a pointer for each lane | 0%: GCC computed and spilled 16 pointers for each group |
| Expand three or four groups at a time | +0.1 to +1.1% |
| Boost flags written without a branch | 0% |
| 128-bit loads in the resolution changes; separate loops in the pitch search | 0% |
| A search without stored magnitudes | 0% |
| An odd number of cache lines between two members' spectra; prefetching the waveform to L2 only | Within 0.4% |
| An allocation that stops testing thresholds below the top bands | 0%, and -0.7% with AVX2 |
| `-mtune=icelake-server`; wider inline copies | -0.6%; 0% |

## Wrong guesses

- **Planned symbols would halve the second traversal.** They cut the dependency, but gained almost nothing until the phases were shorter. One vector's
  80 instructions filled the scheduler, so the other vector's division started only after them.
- **Spare lanes repeat the last frame, so they may store their results too.** They skip the shapes, and so overwrote the last frame's fine energies.
  `DecodesTheSameSamplesAsLibopus` failed.
- **A linear search suffices for rare, large energy residuals.** In lanes, one sender could make its whole vector take 78 gathers in every band. It is a bisection now.

## What is left

By estimate: side information of two vectors in turn (2%); groups of the rare large dimensions, which fill 10 to 50% of their lanes (2%); one pass for a
room's sum and differences (1%). The goal of 5 us in the worst case needs more than these.
