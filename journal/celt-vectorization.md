# Making the CELT coder fast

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

What is left: two vectors in flight to hide the traversals' latency (1.8 us now), coarse energies in
lanes (0.3 us), and a smaller working set for the encoder (120 kB per vector).
