# The mixer's roofline

## Problem

A core has 20,000 us per frame period. At 85% utilization, less the 2/13 failover reserve of 12 mixers,
400 singers per provisioned core allow 36 us per singer-frame, and 1,000 allow 14.
[The baseline](baseline.md) took about 110. A real mixer now takes about 44 us at 160 singers, and 34 at
330. Figures are measured with `--engine mdct` on shared hosts unless labelled otherwise.

## Roofline

| Part | Profile at 330 to 380 singers | Share of 34 us | In isolation, us |
|---|---|---|---|
| Kernel, in the mix thread | 35% | 11.9 | 3.8 in a hot loop; [8 with wake-ups on a loaded host](udp-io.md) |
| Codec | 26% | 8.8 | About 6; [3 extrapolated from its instruction count](celt-vectorization.md) |
| Control thread | 17% | 5.8 | Not measured |
| The mixer's own mix-thread code | 15% | 5.1 | Not measured |
| Packet encryption | 3% | 1.0 | 0.55 for two packets |

The lowest isolated figures sum to 7.4 us, which extrapolates to about 1,900 singers per provisioned core
if protocol and saving were free. The mixer costs 4.6 times that. Its profile is flat and looks
dominated by cache misses, but no hardware counters were available to confirm it.

## Each change's own gain

| Change | Gain | Kept |
|---|---|---|
| [MDCT engine](mdct-mixing.md) | Engine alone: 58-73 us to 6.1-8.2. Server CPU at `04b57a7`: 119 us to 57 | As an option: it misses one quality gate |
| [Wake-up interval](udp-io.md) from 500 us to 1 ms | About 2 us at 500 singers in the I/O benchmark | Yes |
| Nettle instead of OpenSSL (`44410d9` against `fe9e374`) | Encryption fell from 10% of samples to 3%. Alternating on four overloaded mixers, 46.8, 45.4, 40.6 us became 41.2, 46.1, 36.9: inside the noise | Yes |
| Prefetching (`77b469e`) | Not timed alone; no clear change in the profile | Yes |
| Huge pages by glibc tunable | 3,010 and 3,174 samples of own code against 2,933 and 2,936 | No |

Only the engine shows end to end. `steady.toml` cost 56 to 58 us at `04b57a7` and costs 58 to 63 now, in
both cases 0.48 of the alternating baseline runs.

## Wrong guesses

**The first seat price** assumed 9 us beside the codec, from hot-loop figures. It overloaded mixers:
490 singers a mixer caused thousands of false takeovers. The price is now 1.5 times the calibrated codec
cost plus 27 us, at 85% utilization.

**One shared cipher context** was expected to be faster than a context per session. It gained nothing.

| 1,000 sessions, 240-byte packets | ns per packet, three runs |
|---|---|
| OpenSSL, a context per session | 597, 412, 403 |
| OpenSSL, one shared context, rekeyed | 573, 565, 564 |
| Nettle, a context per session | 194, 194, 382 |
| Nettle, rekeyed on the stack (kept) | 275, 278, 337 |

**Twelve mixers on one machine.** The load generator costs 30 to 45 us per frame, and that run was
invalid at 4,024 singers. The runs below use six mixers.

## All capacity runs

[The performance page](../docs/performance.md) has the command and hardware. The first six runs
alternated on one machine, and the last six on another. Times are in ms.

| Version, seat limit | Singers per mixer core | Per server core | Lag p99 | Longest gap | Lateness p99.9 | Takeovers (false) | Steal, % | Result |
|---|---|---|---|---|---|---|---|---|
| `baseline`, 150 | 103 | 89 | 150 | 120 | 2.3 | 27 (1) | 0.1 | Passed |
| | 103 | 89 | 151 | 140 | 3.3 | 26 (1) | 0.2 | Failed, 0.45% |
| | | | | | | | | Timed out at 120 s |
| `51a6ef3`, calibrated | 249 | 194 | 147 | 105 | 2.1 | 72 (0) | 0.7 | Passed |
| | 250 | 197 | 146 | 105 | 1.8 | 70 (0) | 0.2 | Passed |
| | 232 | 180 | 147 | 120 | 2.2 | 66 (0) | 1.9 | Failed, 0.17% |
| `baseline`, 120 | 83 | 72 | 151 | 120 | 5.3 | 21 (0) | 0.3 | Failed, 1.81% |
| | 83 | 73 | 152 | 125 | 2.3 | 24 (3) | 0.2 | Passed |
| | | | | | | | | Timed out at 75 s |
| `51a6ef3`, 450 | 317 | 233 | 147 | 125 | 2.7 | 89 (1) | 0.3 | Passed |
| | 316 | 234 | 147 | 105 | 2.5 | 91 (0) | 0.2 | Passed |
| | 317 | 231 | 147 | 120 | 3.4 | 99 (0) | 6.3 | Passed |

Each failure is one `timeliness` window with that share of late mixes, against a limit of 0.1%, which
also fails `admission`. Every completed run saved every frame. The two runs that timed out printed
nothing, so they hung before the first room; the cause was not investigated.

Neither capacity is bracketed. The current version passed at the highest limit tried, and the baseline
failed single windows at both of its limits. The baseline's upper bound comes from `steady.toml`, which
it has never passed at 163 singers a core.

In the first series, `steady.toml` ran before each capacity run. The baseline had 26, 14 and 24
`timeliness` violations at 0.6, 0.2 and 2.3% steal time. Its first run had 44 false takeovers, and its
third was invalid and also failed `lag` and `command_order`. The current version had one violation, at
0.104%, and one false takeover in its three runs, at 2.2, 0.3 and 11.6% steal time.

One run with `cluster.mixers=2` and `cluster.mixer_cores=8` advertised 3,136 seats. It reached its 75 s
timeout while reading the takes back, so it has no verdict. The machine used about twice the CPU time
of a run with 1,900 singers, so an overload is possible.

## What is left

- Find the limit above 450 seats, and test it in rooms of eight with loss. The seat price gives away at
  least a fifth of the capacity on the reference workload.
- Repeat the 8-core run with a longer timeout.
- AF_XDP, for the kernel's 35%. Not tried.
- A cheaper maintenance loop, for the control thread's 17%. Not tried.
- The codec's remaining factor of two.
