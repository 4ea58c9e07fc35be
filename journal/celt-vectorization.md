# Making the CELT coder fast

[A later round](celt-latency.md) ran on Intel.

## Problem

The first correct MDCT engine (963424c) took 9 to 13 us per member-frame, against an estimate of 5 and
a budget of 7. It already expanded and searched codewords in vectors, grouped by dimension across
frames. Scalar range coding and bit allocation were 60% of its profile.

## Method

The shared host changed speed by up to two times between runs, so alternating runs could not resolve
small gains. Two builds pinned to the same core at the same time, each reading its own CPU clock, agree
within 1.5% for identical binaries. All gains below are measured that way with `mix_speed_benchmark`
in rooms of eight, one run each.

| Commit | Change | Time against its parent |
|---|---|---|
| ad20e54 | Compile the scalar coders with BMI2 | 0% |
| 489779c | Reciprocals and tables for divisions and square roots | -4% |
| 3f23286 | A table for the encoder's arctangent | -3% |
| 0e1342e | Interleave frames in scalar work lists (removed by 2250176) | +12% |
| 4fef1d1 | Unroll codeword expansion; rotate in registers | -2% |
| 9cc7def | Pulse search with one pass per round | -2% |
| 4b9efaf | Symmetric FFT butterflies | -4% |
| 1b58596 | Prefetch channels and packets | within noise |
| 690a25c | Symbols of 16 frames per vector; replaces the first three | -24% |

In total, on the reference room sizes in three such pairs: 9.10 to 5.79, 9.35 to 5.90 and 12.29 to
7.82 us. Alternating runs of libopus, the first engine and the last gave 71.7, 12.7 and 7.0; 58.1, 12.9
and 6.1; 73.1, 8.7 and 8.2.

## Wrong guesses

- We expected tuned scalar range coding to match one frame per lane, because a gather takes 13 ns here.
  Three rounds of tuning gained 7%.
- We then blamed dependency chains and branches, and interleaved frames. Six independent additions took
  1.5 cycles, which suggests that another hardware thread shares the core. Instruction count matters
  then, and interleaving adds instructions. Lanes divide them by 16.

Lanes have a cost: a call pays for a whole vector. With one room per call they are 23% slower than the
scalar coder, and with four rooms 17% faster. A mixer near capacity has many rooms due at once, so we
kept only the lanes.

## The encoder's serial dependency

A codebook depends on the bits used so far. Those depend on earlier codewords, because a symbol's first
value gets the remainder of the range. Searching one codeword at a time would use one lane. The encoder
plans a frame with placeholder codewords, searches across the batch, and traverses again to write,
searching singly only where the plan was wrong.

## Roofline

Measured profile in rooms of eight, 5.7 us in all:

| Part | us |
|---|---|
| Read energies, side information and shape symbols | 1.4 |
| Expand codewords, with queueing | 1.1 |
| Plan and write symbols | 1.2 |
| Search codewords, with queueing | 0.9 |
| Transforms, sum, limiter and the rest | 1.1 |

Memory is no limit: a frame touches about 1 kB of its member's state. The limit is instruction issue,
measured at 0.116 ns per vector addition and 8.9 ns per gather. From the loops' sizes we estimate
23,000 instructions and 50 gathers or scatters per member-frame, which extrapolates to 3 us. The engine
is about twice that.

## Small batches and the priced seat

A real call has about 20 members. "Seat" is loud rooms of eight with prediction, 80 kbit/s and 10% loss,
24 members per call. "Small" is the reference sizes, 20 per call. Each figure is the mean of two paired
runs, so differences under 1% are within noise.

| Commit | Change | Seat | Small |
|---|---|---|---|
| 1592575 | Fuse the transform's rotations and input into its passes | -3% | 0% |
| 1592575 | De-emphasis in one pass, in registers | -3% | -2% |
| 1592575 | Prefetch the next member's waveform | -1% | 0% |
| 8bdce39 | One gather and one scatter of range coder bytes per round, measured with db8797e's changes | -1% | -1.5% |
| 071f76e | Queue vectors by lane compression | -1% | -1% |
| 8004c8b | Post-filter blocks of whole vectors | -1% | 0% |
| 8004c8b | One buffer of squares for all bands | 0% | -1% |
| cf88e46 | Prefetch tables, with the cache evicted between calls | -1.5% | -1% |
| db8797e | 16-bit products, sign masks, and blends for a gather | -2% | -2% |
| Rejected | Scalar stores for scatters; coarse energies without branches; copying less history | 0% | 0% |
| Rejected | Fused Hadamard steps; a shrinking pulse bound; five sets of compiler flags | within 2% | within 1% |

In total, with the [quality changes](mix-quality.md), against a32814d in four pairs: the seat fell by
9.6 to 12.2% and small batches by 4.0 to 8.2%. With AVX2 they fell by 7% and 1%.

Wrong guesses:

- We expected two vectors in flight to halve a traversal. Two interleaved plans took 1.76 times as long as
  one. A round has about 450 instructions and three gathers of 10 ns, which extrapolates to 84 of its
  95 ns, so throughput limits it almost as much as latency does.
- Larger batches do not help. The seat takes 15.1 us with 8 members per call, 11.2 with 16, 12.3 with 24,
  and 11.2 to 11.9 with 32 to 64.
- Lane compression made AVX2 up to 26% slower, because Highway 1.0 copies a table in each call. 46b9d96
  uses our own table.
- GCC removed a function that only prefetched, and `-MMD` omits headers that `foreach_target.h` includes.
  Both made real changes measure as 0%.

The seat's profile is flat: 27% in the three traversals, 28% in codewords with queueing, 12% in transforms
and 10% in side information. The engine remains at about twice the estimate above. What is left, by
estimate: the limiter's peak from post-filtered samples that exist already (1 to 3%), merging partly filled
groups of different dimensions (2%), and replaying the plan instead of a second traversal (2%).

## Two vectors at a time

For this round, one process loaded each build as a shared library and alternated between them in every frame, with
576 members each. A figure is the median ratio of 150 frames. Identical builds usually differed by under 0.8%, and once by 1.5%.
"Calibration" is the seat with the synthetic voice that a mixer times at start-up.

| Commit | Change | Seat | Calibration | Small |
|---|---|---|---|---|
| 028b3ef | Prime-factor FFTs in one function; transposes within 128 bits first | -2.7% | -3.3% | -2.2% |
| 0926dcd | Process codewords one dimension after the other | -1.7% | -1.8% | -2.4% |
| 0926dcd | Expand two groups of codewords at a time | -2.6% | -1.5% | -2.9% |
| 0926dcd | Bisect large pulse counts | -0.9% | -0.5% | +1.1% |
| 0926dcd | Look up 32 entries with one permutation | -1.5% | -1.9% | -1.9% |
| bebdb4d | The limiter's peak from post-filtered samples; its gain on energies only | -4.2% | -4.5% | -0.3% |
| ab6ae4f | Coarse energies without a dependent table load | -0.4% | -0.9% | -0.2% |
| ab6ae4f | Resolution changes as matrix products | -0.9% | +0.4% | -0.4% |
| ab6ae4f | Parse two vectors of frames, alternating in four phases a round | -3.2% | -1.2% | -0.5% |
| ab6ae4f | Seven phases a round | -2.0% | -1.4% | -0.8% |
| 073c388 | Plan and write two vectors | -2.9% | -3.4% | -1.4% |
| db5ad56 | A pulse search without stores (mean of two runs, but one for Small) | -1.8% | -1.5% | -2.1% |
| db5ad56 | The post-filter in one aligned pass (likewise) | -0.8% | -1.9% | -1.3% |
| c9eeb07, 6f222e0 | [Quality for high voices](mix-quality.md#other-voices) | +1.6% | +2.3% | +2.5% |
| Rejected | A fully unrolled FFT for each direction, against 028b3ef's parent | +2.1% | +4.0% | -1.6% |
| Rejected | Scalar loads for gathers | +0.1% | +0.4% | +0.3% |
| Rejected | GCC's `-fschedule-insns` | +0.9% | +1.7% | +0.1% |
| Rejected | Scalar normalization without branches | -0.5% | +0.6% | 0% |
| 07e0d64, removed by 073c388 | Replay the plan, against 073c388 | +0.8% | +2.4% | +0.7% |

In total, in three runs, the seat fell from 7.9-8.2 to 6.2-6.6 us, by 18 to 21%. The calibration fell by 19 to 21%, the seat with 30%
loss by 17 to 19%, and small batches by 13 to 14%. With AVX2, in one run, the seat fell by 16% and small batches by 10%.
The fallback decoders are unchanged, since most of their time is in libopus.

Wrong guesses:

- The last round concluded that a second vector gains little. It gains more the shorter the alternating phases are,
  probably because the CPU's scheduler holds far fewer instructions than a round has.
- Unrolling the FFT gave 2,600 instructions for each direction. One function of 1,400 with loops won.
- We estimated that 0.5% of the replayed plans would be wrong. The remainder of the range matters relative to one
  symbol's width, not to the whole range, and corrections took about as much time as replaying saved.

The traversals are now 19% of the calibration with 32 members per call, codewords 26% and transforms 14%. By estimate, coarse
energies in lanes would gain 3%.

## AVX2: the union of the trees

In a mixer the engine took 8.8 us per singer-frame, against 4.5 to 5.3 alone, and AVX2 took 1.65 times as long as AVX-512.
We blamed cold caches. A paired run that evicted the whole L2 cache before each call cost only 0.5% more with 32 members a
call, and 2% with 16. The causes are others. The same binary takes 7 or 11 us from one second to the next, probably with the load on
the core's other hardware thread. The reference voices fail the limiter's cheap bound, so most mixes need a transform. And a
wake-up's last batch is partly empty. Instruction count was therefore the target, and Callgrind counts it exactly for AVX2.

Each build was a shared library for one instruction set, and one process alternated between them in every call: 750 members in
the reference room sizes, 34 a call, 0.5% loss, and 768 kB of other data written before each call. A figure is the median ratio of 150
frames in one run on Zen 5; identical builds differed by up to 0.5%. "Harness" is the load generator's voice, "Recording" is vocadito.

| Change | AVX2, harness | AVX2, recording | AVX-512, harness |
|---|---|---|---|
| Walk the union of the lanes' partition trees (4290abe) | -13.8% | -17.9% | -7.3% |
| Count tables of fixed sizes with search trees; search two groups, two pulses a pass (863da47) | -13.6% | -12.5% | -2.0% |
| Split angles on demand; tabulated allocation; peak from unaligned loads; unrolled sums (9078316) | -5.3% | -5.6% | -4.7% |
| Coarse energies by vector comparison, without division | -1.4% | -0.1% | -0.8% |
| `-mtune-ctrl=^inter_unit_moves_to_vec`, so that GCC 12 loads vector constants | -2.3% | | |
| Keep the flag decoder's input loaded; a short `exp2`; prefetch member by member (5e2921c) | -1.1% | -0.9% | -2.1% |
| Full batches, against Poisson arrivals of 37 members a wake-up (simulated arrivals, 250 frames) | -5.1% | | -10.5% |
| Rejected: Clang 19, before and after the first two rows | -1.1%, -2.1% | | +7% before |
| Rejected (1d049a6): store the flag encoder's output only when its buffer is full | -0.6% | -0.8% | -1.1% |
| Rejected: `-mtune=znver3` | -0.5% | | |
| Rejected: expand four groups at a time, or parse four vectors | +0.4%, +0.6% | | -1.1%, +0.2% |
| Rejected: 48 coded members a batch instead of 32 | -0.5% | | +1.3% |

In total, without full batches and with the row that 1d049a6 removed: -34%, -36% and -20%. AVX2 took 57,000 instructions
per member-frame after the first row, and 43,000 after the third.

In two real mixers with 590 singers each on a busy Zen 5 host, from 5 s of `perf`, in us per singer-frame, 2b7a972 against 1d049a6:
10.9 and 9.5 against 7.4 with AVX2, and 7.2 against 5.9 with AVX-512. Another new AVX2 run admitted only half the singers and took 8.9. It and both
old AVX2 runs failed checks, `command_order` among them; we did not look for the cause. Lag p99 was 145 to 147 ms in all, and lateness p99 0.9 ms in those that passed.

**The traversal.** Lanes used to be in different bands and at different depths, so each round did everything: an angle, a
codeword and a band's start, with a stack of blends and eight table lookups of four permutations each. Now all lanes visit the same node. Voices
have similar trees: the union of eight has 61 leaves and 41 splits, where one frame has 48 leaves. The stack and tables are scalars.

**Batches.** A complete tick was due 4 ms before its deadline. Holding a small batch back for 1 ms would have cost stall tolerance, so
instead a batch takes complete ticks up to 1 ms before they are due, until it has 32 coded members. Duets count as none.

With the noise generator frozen, all packets were identical to the old engine's up to the short `exp2`, which differs by under 3e-7.
The held-out recordings were prepared again from docs/mixing.md's description, without the synthetic voice and with other seeds and
onsets. Of these 168 cases, 139 met every gate before and 140 after. None went from pass to fail, and no SNR moved by over 0.01 dB.

Wrong guesses and options left:

- The first union traversal lost a codeword when the plan was wrong in two lanes of one round. The packets stayed valid and every test
  passed; only the comparison of packets showed it. `EncodesAFrameAloneAsInABatch` covers it now.
- The flag encoder's change broke the scalar target with GCC 12 at `-O2`. It passed with `-fwrapv`, with Clang and under UBSan, so we
  suspect the compiler's one-lane vectors again, but did not prove it.
- Expansion waits on its dependency chain, yet four groups gained nothing. They spill registers, and the largest pulse count selects the table.
- Not built: sharing an allocation between a room's mixes. Both allocations together are 3% of the engine, and each mix's boosts are what meets the
  quality gates.
- Not built, by estimate: the limiter's transform in lanes (5%), coarse energies in lanes (2%), replaying the plan band by band (2%).
