# The mixer's roofline

## Problem

A core has 20,000 us per frame period. At 80% utilization, less the 2/12 failover reserve of 12 mixers,
400 singers per provisioned core allow 33 us per singer-frame, and 1,000 allow 13.
[The baseline](baseline.md) took about 110. Figures are measured on shared AMD EPYC hosts unless labelled
otherwise. [The seat price](seat-price.md) turns these costs into a limit.

## Roofline

In us per singer-frame, from profiles of three Zen 5 mixers with 480 to 500 singers each, while other
jobs saturated the machine. The last codec and copy optimizations came after these profiles.

| Part | Reference workload, `47a0e1c` | Worst case, before `1f5adb8` | In isolation |
|---|---|---|---|
| Kernel, in the mix thread | 12.4 | 11.5 | 3.8 in a hot loop; [8 with wake-ups](udp-io.md) |
| Engine and the mixer's own code | 15.1 | 18.0 | [3, extrapolated from the codec's instruction count](celt-vectorization.md) |
| Packet encryption | 1.3 | 1.1 | 0.55 for two packets |
| Control thread | 5.6 | 3.0 | Not measured |

The lowest isolated figures sum to 7.4 us, which extrapolates to about 1,800 singers per provisioned core
if protocol and saving were free. In the passing final run on Zen 5 a mixer took 28 us, 3.8 times that,
at 5% steal time. `8a504ba`, with a slower engine, had taken 25 us at 0.6%.

`sendmmsg` is three quarters of the kernel's part, and half of that is loopback delivery to the singer's
socket. Sleeping and waking are under 1% of the mixer. By calculation, heartbeats and keepalives add 7%
to the datagrams, so they were left alone.

## Each change's own gain

| Change | Gain | Kept |
|---|---|---|
| [MDCT engine](mdct-mixing.md) | Engine alone: 58-73 us to 6.1-8.2. Server CPU at `04b57a7`: 119 us to 57 | Yes, at first as an option |
| [Wake-up interval](udp-io.md) from 500 us to 1 ms | About 2 us at 500 singers in the I/O benchmark | Yes |
| Nettle instead of OpenSSL (`44410d9` against `fe9e374`) | Encryption fell from 10% of samples to 3%. Alternating on four overloaded mixers, 46.8, 45.4, 40.6 us became 41.2, 46.1, 36.9: inside the noise | Yes |
| Prefetching (`77b469e`) | Not timed alone; no clear change in the profile | Yes |
| Huge pages by glibc tunable | 3,010 and 3,174 samples of own code against 2,933 and 2,936 | No |
| `SCHED_FIFO` (`47a0e1c`) | Not timed alone. It saves no CPU; it keeps other processes from delaying mixes | Yes |
| No `-O0` objects in the program (`c972624`) and aligned room timers (`a4bf488`) | Timed together: control thread 5.75 us to 4.92 | Yes |
| One payload ring per thread (`6e52c75`) and prefetching a receive batch level by level (`2bae153`) | Timed together: mix thread 27.9 us to 25.5. The ring shrinks a session from about 15 kB to 3, and a singer has three | Yes |
| Stored AES round keys | Nettle fell from 4.1% of a mixer's samples to 3.1% | Yes |
| Don't-fragment flag | Choosing an IP id was 0.4% of samples. With the previous row, 30.9 us to 30.6: inside the noise | Yes |
| `std::copy` for payloads | Not timed alone; the byte loops were 2.3% of the mix thread's samples | Yes |
| No heap trimming | Not timed alone; page faults were about a fifth of the control thread | Yes |
| Wake-up interval of 2 ms | 30.6 us to 29.4, for 0.3 ms of lag | No |
| Huge pages, again | 30.6 us against 30.7 | No |
| `-O3` with link-time optimization | Mixer CPU per singer fell by 3%, rose by 3% and fell by 4% in three pairs | No: inside the noise, and each test program would link slowly |
| [Mixing early](stalls.md) (`fedf9c0`) | Tolerates 2.5 ms more of a stall; CPU not timed alone | Yes |
| Sharing a chunk between its replicas' requests (`488cad0`) | Removes 12.7 MB of copies from a heap profile with the stores a second behind. The peak with healthy stores did not fall | Yes |

From `SCHED_FIFO` down, a row is one pair of runs unless it says otherwise. Three runs of one commit gave
27.9 to 28.9 us in the mix thread and 5.6 to 6.1 in the control thread.

### Batching, paired within a run

Runs differ by more than most changes gain, so one build switched between these options every 200 ms. Each row adds to
the previous one. Figures are a mixer's mean CPU in % of a Zen 5 core, over about 77 and 118 intervals. None was kept.

| Option | Reference | Worst case |
|---|---|---|
| A wake-up every 1 ms, batches of 32 members or 16 rooms | 62.4 | 75.4 |
| Standby rooms do not count toward a batch | 62.3 | 75.5 |
| Batches of up to 64 members | 63.3 | 75.7 |
| A wake-up every 1.5 ms, or within 1 ms of an incomplete tick's deadline | 62.3 | 76.0 |
| The same with 2 ms | 62.0 | 76.0 |
| Every 2 ms regardless | 61.3 | 75.2 |

## Wrong guesses

**The payload ring holds 640 ms.** By calculation it holds under 200 ms if senders double their bitrate and stream to
their standbys, and a frame can wait 300 ms. A ring for that case would be up to four times as large. Instead a room
appends a waiting frame again once half of the ring has passed (`5d4be8d`).

**"Nothing in the command line's directory is on a hot path"**, so it was compiled at `-O0`. The linker
keeps the first copy of each template instantiation, and unoptimized futures and shared pointers ran in
every server.

**`std::ranges::copy` is `memmove`.** In libstdc++ 12 it is an element loop if the source is constant.

**The engine's half-empty vector lanes** were expected to make a 2 ms interval save 3 us. It saved 1.3.

**One shared cipher context** was expected to be faster than a context per session. It gained nothing.

| 1,000 sessions, 240-byte packets | ns per packet, three runs |
|---|---|
| OpenSSL, a context per session | 597, 412, 403 |
| OpenSSL, one shared context, rekeyed | 573, 565, 564 |
| Nettle, a context per session | 194, 194, 382 |
| Nettle, rekeyed on the stack (kept) | 275, 278, 337 |

**A real-time thread that never sleeps is saturated.** The first rule demoted such a thread to protect
the control thread. After a hypervisor stall, a competitor on its core then kept it from sleeping for
seconds. Saturation now also requires 85% CPU time, and [no longer demotes](stalls.md#where-stalls-come-from).

## Final runs

[The performance page](../docs/performance.md) has the commands and the worst-case runs. The Zen 3 machines reported
CPU family 25; their model is inferred from their calibration. Times are in ms.

| CPU, version | Singers per mixer core | Per server core | Lag p99 | Longest gap | Lateness p99.9 (after the crash) | Takeovers (false) | Steal, % | Result |
|---|---|---|---|---|---|---|---|---|
| Zen 5, `297c4aa` | 422 | 321 | 144 | 120 | 2.7 (1.3) | 124 (0) | 6.5 | 10 late windows, up to 0.37% |
| | 432 | 326 | 145 | 105 | 1.6 (3.8) | 119 (0) | 10.0 | 1 late window, 0.65% |
| | 430 | 328 | 144 | 120 | 1.5 (3.8) | 126 (0) | 5.4 | Passed |
| Zen 3, `297c4aa` | 347 | 290 | 144 | 105 | 1.4 (1.4) | 98 (2) | 0.2 | Passed |
| | 348 | 291 | 144 | 105 | 1.3 (1.3) | 89 (0) | 0.1 | Passed |
| | 337 | 281 | 144 | 140 | 1.4 (1.4) | 109 (16) | 0.4 | 1 late window |
| Zen 3, `baseline`, alternating with those | 180 | 155 | 237 | 370 | 101 | 109 (60) | 0.1 | Overloaded |
| | 170 | 148 | 222 | 190 | 94 | 56 (3) | 0.4 | Overloaded |
| | 182 | 156 | 232 | 140 | 99 | 99 (48) | 0.1 | Overloaded |
| Zen 3, `6fe7f25` | 335 | 274 | 146 | 105 | 1.4 (1.5) | 93 (0) | 0.8 | Passed |
| | 334 | 280 | 145 | 120 | 1.3 (1.4) | 84 (0) | 0.1 | Passed |
| | 340 | 276 | 146 | 120 | 2.1 (3.7) | 95 (0) | 0.9 | Invalid, 5 late windows |

The two failed searches on Zen 5 ran out of time during their second trials, before a verdict. `steady.toml` cost
47.6, 47.3 and 48.7 us, against 114.5, 120.1 and 124.9: a total gain of 2.5 times. Two mixers of eight cores cost
37.9, 35.5 and 35.2 us of server CPU, and two of one core 44.8, 48.1 and 42.1.

## Runs before early mixing

All are `8a504ba` or the tag `baseline`, which alternated.

| CPU, version | Singers per mixer core | Per server core | Lag p99 | Longest gap | Lateness p99.9 (after the crash) | Takeovers (false) | Steal, % | Result |
|---|---|---|---|---|---|---|---|---|
| Zen 5 | 430 | 325 | 147 | 120 | 4.2 (5.7) | 126 (1) | 8.2 | 9 late windows |
| | 427 | 323 | 147 | 140 | 4.0 (2.6) | 117 (0) | 7.9 | 12 late windows |
| | 425 | 332 | 146 | 110 | 1.6 (1.6) | 120 (4) | 0.6 | Passed |
| Zen 5, `baseline` | 172 | 139 | 242 | 125 | 101 | 137 (86) | 5.6 | Invalid, overloaded |
| | 160 | 132 | 222 | 325 | 99 | 110 (61) | 1.9 | Overloaded |
| | 189 | 157 | 240 | 160 | 101 | 160 (110) | 1.8 | Overloaded |
| Zen 3 | 354 | 299 | 147 | 110 | 1.6 (1.6) | 92 (2) | 0.0 | Passed |
| | 349 | 290 | 147 | 110 | 1.7 (1.7) | 102 (4) | 0.1 | 2 late windows, cause unknown |
| | 352 | 294 | 147 | 120 | 1.7 (1.7) | 90 (1) | 0.1 | Passed |
| Zen 3, `baseline` | 167 | 146 | 154 | 150 | 23 | 54 (3) | 0.1 | 18 late windows |
| | 217 | 186 | 235 | 130 | 100 | 123 (65) | 0.1 | Overloaded |
| | 178 | 154 | 231 | 160 | 100 | 53 (3) | 0.2 | Overloaded |

A capacity search never exceeds the advertised seats, so the baseline's rows are upper bounds.

`steady.toml` cost 42.0, 43.7 and 47.6 us, against 114.5, a timeout at 75 s, and 119.3: a total gain of 2.6 times.
Two mixers of eight cores cost 37.5, 35.5 and 36.8 us of server CPU, and two of one core 42.7, 44.6 and 44.2.
Three earlier 8-core runs failed: two of 30 s concealed 1.00 to 1.01% against a limit of 1%, and one had a late
window at 6.7% steal time.

## Earlier capacity runs

The load generator could then fill only six mixers, for 40 s. Times are in ms.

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

## What is left

- AF_XDP, for the kernel's 11 us. It was [built later](af-xdp.md).
- Pricing seats by a declared codec profile; see [the seat price](seat-price.md).
- A writer per group of mix threads. The one control thread limits a process to 6,400 seats.

## After the redesign

Measured on one 32-vCPU Zen 3 machine, alternating in this order: `reference` for 60 s, full. Each part's own gain is in
[AF_XDP](af-xdp.md), [the codec](celt-vectorization.md), [the hot path](mixer-hot-path.md), [the control thread](control-thread.md),
[the control plane](control-plane-cost.md) and [the seat price](seat-price.md#codec-profiles).

| Version | Singers per mixer core | Per server core | Server CPU, us | Steal, % | Save p99, ms | Result |
|---|---|---|---|---|---|---|
| `2b7a972` | 347 | 289 | 38.6 | 1.8 | 350 | Passed |
| `9278b33`, sockets | 420 | 359 | 31.4 | 1.4 | 566 | Passed |
| `9278b33`, AF_XDP | 546 | 413 | 29.8 | 1.3 | 7,148 | Failed `timeliness` (0.115%), `command_order` |
| `2b7a972` | 337 | 277 | 43.1 | 0.2 | 352 | Passed |
| Sockets | 428 | 369 | 30.4 | 0.2 | 563 | Passed |
| AF_XDP | 571 | 451 | 27.8 | 1.2 | 1,106 | Failed `command_order` |
| `2b7a972` | 345 | 283 | 41.9 | 0.1 | 351 | Passed |
| Sockets | 435 | 374 | 30.5 | 0.2 | 563 | Passed |
| AF_XDP | 565 | 450 | 27.7 | 2.3 | 1,370 | Passed |

Each `command_order` failure is a single violation. Its text was not kept; the latency limit is the likely one. The baseline
`70bce18` was not run again: against its earlier 170 to 182 on Zen 3, the totals are about 2.4 times with sockets.

The ranges of those runs:

| | Release 0.1.0 | Sockets | AF_XDP |
|---|---|---|---|
| Runs that passed | 3 of 3 | 3 of 3 | **1 of 3** |
| Steal time, % | 0.1 to 1.8 | 0.2 to 1.4 | 1.2 to 2.3 |
| Singers per mixer core | 337 to 347 | 420 to 435 | 546 to 571 |
| Singers per server core | 277 to 289 | 359 to 374 | 413 to 451 |
| CPU of all servers, us per singer-frame | 38.6 to 43.1 | 30.4 to 31.4 | 27.7 to 29.8 |
| Of which mixers | 32.1 to 35.6 | 26.8 to 27.4 | 23.0 to 25.6 |
| Stores | 3.9 to 4.0 | 3.7 to 4.1 | 4.5 to 6.0 |
| etcd and coordinators | 5.2 to 6.1 | 2.1 to 2.2 | 2.5 to 3.1 |
| Lag p99, ms | 144 to 145 | 144 | 144 |
| Concealed, % | 0.55 | 0.55 to 0.56 | 0.56 to 0.57 |
| Failover gap p99; longest, ms | 100; 120 | 100; 120 | 100; 120 |
| Mix lateness p99.9, ms | 1.4 | 1.3 | 1.5 to 1.9 |
| The same in the second after the crash | 1.3 to 1.4 | 1.3 to 1.4 | 1.6 to 5.7 |
| Save latency p99, ms | 350 | 563 to 566 | 1,106 to 7,148 |
| Peak resident memory per singer of a mixer after the crash, kB | 159 to 162 | 135 to 140 | 138 to 184 |

Earlier runs on such machines, three each of 35 s, which overstates the cost of opening and closing rooms:

| Commit, path | Singers per mixer core | Mixer, us | Stores | etcd | Results |
|---|---|---|---|---|---|
| `0d676b3`, sockets | 412 to 414 | 29.7 to 34.8 | 5.1 to 6.0 | 6.6 to 7.0 | Invalid, passed, passed |
| `0d676b3`, AF_XDP | 508 to 511 | 31.0 to 35.4 | 6.7 to 8.0 | 6.7 to 7.7 | Invalid, passed, failed `command_order` |
| `0071ff2`, sockets | 436 to 443 | 26.1 to 31.9 | 4.2 to 4.9 | 2.1 to 2.5 | Failed `timeliness` twice, passed |
| `0071ff2`, AF_XDP | 464 to 554 | 23.8 to 25.7 | 5.2 to 5.4 | 2.4 to 3.0 | Failed twice (`command_order`; once `timeliness` and 270 refusals), passed |

At `48de040`, one 60 s run each passed: sockets with 431 and 369 singers a core, and AF_XDP, priced 1 us higher, with 549 and 436.

**Wrong guess: the parts' gains add up.** Measured apart on Zen 5 they sum to about 16 us. Together on Zen 3 a mixer takes 23,
and the stores cost more per frame with AF_XDP although their code is the same. The likely cause is that the 32 vCPUs are
16 cores, and the load generator, at 29 us a datagram, keeps every sibling thread busy. The next measurement needs the clients
on another machine.

Two mixers of eight cores with AF_XDP at `c9410f5`: one run failed at 23% steal time, one was invalid at 16%, and one timed out.
Both that finished also had `mix_complete` violations, of frames that arrived up to 7.9 ms early. Runs of one-core mixers
between them had under 1% steal time, so the load itself may cause it. Not traced.
