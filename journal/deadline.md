# The deadline rule and singer lead

## Problem

A two-second deadline would keep every promise, and nobody could sing with it. The limits are a lag
p99 of 70 ms on wired links, and 170 ms at 1% concealed on the reference links, which lose or reorder
0.82% of frames by themselves.

Unless marked measured, figures are simulated by `benchmarks/lag_tradeoff.py`, one run each. Its
clients are pre-encoded and its mixers skip the codec, which gives the timing of the default engine. Tuning used
seed 1 and the road and urban traces; seed 101, used below, and the rural trace were held out. The
traces are CICV5G (Zhang et al. 2025, doi:10.5281/zenodo.17475688), plus 10 ms each way.

## Rules

Each rule sets the budget of every link in both directions. `fixed_N` is N ms above the link's minimum
delay. `quantile` and `shadow_buffers` approximate NetEq and Jamulus on this project's 15 s window;
they are not those programs. `cost_N` is the balanced preset with 1% of late frames priced at N ms.

| Variant | Lag p50 (ms) | Lag p99 (ms) | Concealed (%) |
|---|---|---|---|
| low_latency | 88.0 | 132.3 | 2.77 |
| balanced | 100.2 | 143.7 | 0.67 |
| smooth | 128.0 | 174.4 | 0.28 |
| quantile | 164.8 | 237.8 | 0.40 |
| shadow_buffers | 152.8 | 223.7 | 0.73 |
| fixed_5 | 74.2 | 105.8 | 17.61 |
| fixed_10 | 84.3 | 114.5 | 9.73 |
| fixed_15 | 94.2 | 121.1 | 6.68 |
| fixed_20 | 103.2 | 125.6 | 4.26 |
| fixed_30 | 117.6 | 136.2 | 0.98 |
| fixed_40 | 137.8 | 155.0 | 0.32 |
| fixed_60 | 177.9 | 195.5 | 0.26 |
| fixed_120 | 297.9 | 314.9 | 0.19 |
| no_lead | 112.3 | 141.4 | 0.76 |
| cost_6 | 94.1 | 136.5 | 1.50 |
| cost_8 | 98.4 | 140.6 | 0.96 |
| cost_20 | 103.5 | 148.8 | 0.57 |

Lag p50 / p99 in ms, and the concealed share, with every member on one trace:

| Variant | Rural (held out) | Road | Urban |
|---|---|---|---|
| low_latency | 94 / 167, 10.93% | 77 / 85, 5.34% | 80 / 89, 1.11% |
| balanced | 113 / 232, 9.26% | 86 / 106, 4.52% | 83 / 97, 0.69% |
| smooth | 399 / 548, 3.69% | 175 / 300, 2.62% | 105 / 239, 0.43% |
| quantile | 438 / 570, 2.44% | 257 / 330, 1.60% | 91 / 293, 0.52% |
| shadow_buffers | 446 / 493, 2.69% | 271 / 306, 1.54% | 137 / 276, 0.65% |
| fixed_5 | 85 / 177, 16.40% | 74 / 86, 6.23% | 78 / 89, 3.54% |
| fixed_10 | 89 / 194, 11.39% | 82 / 95, 4.63% | 83 / 93, 1.09% |
| fixed_15 | 97 / 197, 9.77% | 91 / 103, 4.41% | 93 / 102, 0.51% |
| fixed_20 | 106 / 204, 9.18% | 100 / 111, 3.76% | 102 / 112, 0.48% |
| fixed_30 | 126 / 230, 8.34% | 120 / 125, 3.37% | 122 / 129, 0.43% |
| fixed_40 | 146 / 245, 7.89% | 140 / 145, 2.93% | 142 / 149, 0.39% |
| fixed_60 | 186 / 284, 6.97% | 180 / 185, 2.38% | 182 / 189, 0.32% |
| fixed_120 | 305 / 397, 4.25% | 300 / 305, 0.55% | 302 / 309, 0.03% |

The cost rule at 12 ms is the default. The two borrowed rules chase delay spikes: on the reference
links they add 50 to 65 ms at the median and 80 to 95 ms at the p99. 8 ms would leave no slack under
the 1% limit. In a replay of one link, 20 ms followed the road trace's spikes (budget p99 92 ms
against 29 ms).

Against the fixed margin that gives the same concealment in hindsight (interpolated), the default's
median lag is 8 ms higher on rural, equal on road, 6 ms lower on urban and 27 ms lower on the
reference links. Its p99 is 29 ms higher on rural, 7 ms higher on road and about equal on the other two.

Two goals are missed. The wired p99 is 58 ms against 55 ms; frame, look-ahead and links alone are
42.5 ms. The reference p99 at 1% concealed is 141 ms against 130 ms. That percentile consists of
mobile-to-mobile pairs, and a linear cost minimizes the mean instead: `fixed_30` reaches 136 ms by
giving those pairs less margin and everyone else 19 ms more lag.

## On real processes

Measured once each with seed 101, on 12 cores of a 32-core AMD EPYC VM whose other cores were busy.

| Workload | Singers | Lag p50 (ms) | Lag p99 (ms) | Concealed (%) |
|---|---|---|---|---|
| `wired`, shortened to 80 s | 82 | 56.9 | 61.7 | 0.09 |
| `reference` without its fault, three mixers of 80 seats | 151 | 102.6 | 143.2 | 0.66 |

Both passed `lag` but failed `timeliness`, with mixes up to 14 and 22 ms late, and the second
therefore failed `admission`. Earlier runs with the libopus engine gave 67.8 ms at 0.24% and 147.0 ms
at 0.73%, with the same failed checks.

## Lead

Lead lowers the median by 12 ms and concealment by 0.09 points, and raises the p99 by 2 ms, as the
slowest pairs gain nothing. With one 90 ms singer in the room, two wired singers hear each other at
57 ms with it and 134 ms without (libopus engine).

The first design set the lead at every seek too. Raising it there would cut the end off the segment being
left, and a seek in a bad spell would lock in lag that takes minutes to slew away. So within a song it
grows only by slewing, and by at most 15 ms.

## What failed

- Exponential forgetting was rejected by calculation. Forgetting a bad spell within 20 s needs a time
  constant of 4 s, or 200 frames, too few to see a 0.3% tail. A sliding window of 750 frames does both.
- The cost rule alone took 400 to 1,000 ms to follow a 30 ms route change, which random fault runs
  reported as failover gaps. Restarting the window after 5 late frames instead of 12 fixed 5 of 11
  seeds. The rest needed playout to wait for a frame that is not yet due, 10 ms of deadline growth per
  tick, and a new primary that reacts to each late frame; these were not measured separately.
- Leaving errors under 1.5 ms to resampling concealed every frame for 300 ms on links without jitter.
- Shedding excess lead at a play, while a negative deadline relied on it, concealed a song's first 200 ms.
- Shortening playout only at a correlation of 0.95 almost never fired on a mix of voices. Lowering
  the bar as the excess grows, and preferring splices near the request, took the wired p99 from
  65.6 ms to about 62 ms (runs of different length).
- On links without jitter, skew moved a frame's end across a sound card block every 20 to 70 s, and
  the step cost up to 0.3% of frames. Holding back the frames before such a step removed it, for about
  0.5 ms of lag.
