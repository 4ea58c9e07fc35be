# The deadline rule and singer lead

## Problem

A two-second deadline would keep every promise, and nobody could sing with it. The limits are a lag
p99 of 70 ms on wired links, and 170 ms at 1% concealed on the reference links, which lose or reorder
0.82% of frames by themselves.

Unless marked measured, figures are simulated by `benchmarks/lag_tradeoff.py`, one run each. Its
clients are pre-encoded and its mixers skip the codec, which gives the timing of the default engine. Tuning used
seed 1 and the road and urban traces; seed 101, used below, and the rural trace were held out. The
traces are CICV5G (Zhang et al. 2025, doi:10.5281/zenodo.17475688), plus 10 ms each way.

The sections up to [What failed](#what-failed) describe the first design. The later ones changed a link's
first seconds and the `low_latency` preset.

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

## A link's first seconds

The runs [towards the peak](peak.md) concealed 3% in their first two seconds. Sorting deliveries by the age of
their pair showed two causes. A window of 50 frames rarely holds the Wi-Fi tail, or a loss repair, so
budgets started too small. The play command then fixed those budgets as leads, and the deadline, which weighs each
singer by a fraction, covered only part of the shortfall for the next 30 s. Repair already starts on, and
the windows already carry over from talk and between songs.

Tuning used seed 1, about 300 singers, a 40 s wired run with audio, and the road trace.

| Margin of a new link | Concealed in 0-2 s; in all (%) | Wired p99 (ms) | Road p50 (ms) |
|---|---|---|---|
| As before | 2.46; 0.72 | 60.2 | 86.8 |
| 12 ms more lead and playout delay at first, and the asymmetry of the budget about the median | 0.77; 0.55 | 70.2 (80 s) | 100.9 |
| The asymmetry of the p95 about the median, not after a restart | 1.30; 0.57 | 61.3 | about 88 |
| That, and 6 ms at first | 0.80; 0.55 | 69.2 | 88.7 |
| That, and half the median at first | 0.71; 0.55 | 64.0 | |
| That, and the median less 10 ms at first: kept. This row includes early mixing | 0.67; 0.52 | 59.9 | 88.4 |

A constant margin costs wired rooms for seconds, because shortening a mix of voices is slow. Predicting after
every restart of the window kept the margin on for most of the road trace. The p95 replaced the budget so that one
stall of a wired link does not look like a tail.

The change alone, off and on, on held-out seeds:

| Links, seed | Concealed in 0-2 s (%) | Concealed (%) | Lag p50 (ms) | Lag p99 (ms) |
|---|---|---|---|---|
| Reference, 102 | 1.84, 0.51 | 0.58, 0.46 | 92.1, 92.0 | 141.2, 140.9 |
| Reference, 103 | 2.16, 0.72 | 0.61, 0.51 | 102.7, 103.7 | 145.6, 144.9 |
| Reference, 104 | 1.93, 0.69 | 0.64, 0.53 | 99.6, 99.7 | 143.6, 142.4 |
| Wired for 240 s, 101 | 0.06, 0.06 | 0.06, 0.06 | 54.7, 54.7 | 57.4, 57.5 |
| Rural (held out), 102 | 10.0, 8.7 | 9.15, 9.07 | 112.1, 113.9 | 219.7, 224.4 |
| Road, 102 | 3.6, 3.0 | 4.48, 4.40 | 86.6, 87.9 | 107.7, 110.8 |
| Urban, 102 | 1.06, 0.66 | 0.68, 0.66 | 82.1, 82.9 | 97.1, 105.5 |

On the traces, which lose no packets, the prediction gains little, and raises a one-minute run's p99 by 3 to 8 ms.

## The two missed goals

On seed 1, from 141.6 ms at 0.52%:

| Option | Reference p99 (ms) | Concealed (%) | Outcome |
|---|---|---|---|
| A cost of 3 ms, the first `low_latency` | 134.1 | 1.78 | Replaced |
| Playout relies on 2 or 4 ms of early mixing | 140.2, 139.3 | 0.53, 0.58 | Not kept: one stalled singer would take that margin from every listener |
| Cost times (42 ms / delay) to the power of 2, 6 or 12 | 138.4, 134.2, 130.9 | 0.57, 0.63, 0.80 | |
| The same from 35 ms, to the power of 6 | 129.8 | 0.93 | Dropped a slow singer without lead from the mix for good |
| That, only for a link's slowest tenth of frames | 129.2 | 0.91 | Now `low_latency` |

On the held-out seeds 101 to 104, `low_latency` gives 129.6, 129.1, 131.5 and 130.4 ms, at 0.82 to 0.99% concealed, so it
meets 130 ms on two of four. On the rural trace it gives 188 ms at 9.5%, against 229 ms at 9.0% for `balanced`. Its threshold is
fitted to the reference links, and a mobile singer loses 1.5% of frames instead of 0.4%. It is not the default,
which needs slack under 1% for outages and real networks. Its median is 4 ms above the old preset's.

The wired goal is still missed, at 57.5 ms. After the first 15 s the p99 is 56.5 ms. A cost of 3 ms lowers that to 55.2 ms,
and relying on early mixing to 55.7 ms.

## The rules that lost

![Lag against concealment for each deadline rule](lag.png)

The quantile rule (after NetEq) and the shadow buffers (after Jamulus) add 50 to 65 ms on the reference links at equal
concealment, so no operator would choose them. They are removed; 2b7a972 has both.
