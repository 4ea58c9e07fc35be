# The price of a seat

## Problem

A mixer must derive at start-up a seat limit that is safe whatever its admitted rooms do, on a CPU whose
speed varies. `workloads/worst-case.toml` tests the limit: rooms of eight, everyone singing at 80 kbit/s
with the pitch post-filter, two crashes among six mixers, and then 10% loss on every link.

The price is 1.5 times the engine's calibrated cost plus 20 us, at 80% utilization. All figures are measured
on shared 32-core AMD EPYC virtual machines. Those before `8a504ba`
calibrated like Zen 3, and were Zen 3 where the model was recorded.

## Limits tried

| Commit | Seat limit | Seats per survivor | Passed | Steal, % | Core busy, % | Failures |
|---|---|---|---|---|---|---|
| `443efdf` | 500 | 532 | 0 of 1 | 0.1 | 86 to 96 | Overload |
| `1f5adb8` | 531 | 540 | 0 of 2 | 0.1, 0.2 | 88 to 100 | Overload |
| `2ff9a34`, may skip post-filters | 437 | 467 | 1 of 2 | 0.1, 0.1 | 62 to 74 | One window with 0.23% late |
| `2ff9a34` | 560 | 600 | 0 of 1 | 0.1 | 90 to 95 | Overload |
| `642cefe`, may skip post-filters | 507 | 543 | 1 of 3 | 4.1, 0.4, 1.3 | 67 to 90 | Up to 9% late; slow commands |
| `eaeac91` | 485 | 432 to 485 | 3 of 3 | 0.1 each | 61 to 85 | |
| `e5d387b` | 499 | 499 | 0 of 3 | 1.2, 0.0, 7.6 | 65 to 100 | Overload, with gaps up to 800 ms |

The same load costs between 26 and 40 us a seat, from one minute to the next, so the price has to cover
the slow minutes. Overload is not gentle: late mixes alarm the clients, which then stream to their standbys too.

The reference workload, for 30 s unless stated:

| Commit | Singers per mixer core | Steal, % | Result |
|---|---|---|---|
| `443efdf` | 275, 436, 521 | 0.9, 13.6, 3.1 | Passed; invalid twice, because the load generator fell behind |
| `1f5adb8` | 429, 424 | 0.2, 0.4 | Invalid with no failed check; failed `timeliness` |
| `1f5adb8` with `-O3` and link-time optimization | 435, 391 | 0.1, 0.5 | Passed twice |
| `2ff9a34` | 352, 535 | 2.5, 0.1 | Passed; invalid, with command latency p99 of 1.03 s |
| `642cefe`, 60 s | 421 | 2.8 | Failed `timeliness`, at up to 0.22% |
| `eaeac91`, 60 s | 366 | 3.6 | Failed `timeliness` in six windows |
| `e5d387b`, 60 s | 391 | 22.7 | Invalid, and failed most checks |

## Wrong guesses

**9 us beside the codec**, from hot-loop figures, overloaded the first mixers: 490 singers caused thousands of false takeovers.

**One calibration is enough.** Of twelve mixers that started together, up to six measured 22 to 24 us
instead of 15, usually in pairs, which suggests hardware threads of one core. Calibrating all threads at
once kept that noise and cost an 8-core mixer 14% of its seats. A mixer now looks for the undisturbed cost,
until its four fastest measurements agree within 3% or 2 s pass, and the factor 1.5 stands for the busy sibling.

**A reserve of two peers' shares covers two crashes.** Two lost peers are also each other's standbys, so
the survivors of six mixers ended 7% above their limit, as the table shows. `eaeac91` corrects the reserve.

**Skipping post-filters under overload** (`2ff9a34`, removed in `7a53f64`) cut the calibrated cost from
13.7 us to 11.3. It cut the SNR of such senders to 4 dB on synthetic voices, and admitted rooms must not lose quality.

## The margin

At 19 us and 85%, `8a504ba` passed one run of five, and once had gaps of 405 ms, at 6.3% steal time. The guess was uneven
seats after the second crash, but the four survivors of an instrumented Zen 5 run were loaded alike. Loss raised them from
about 70% of their cores to 72 to 88%, of which the control thread took 8 points. In a second run, a slow fraction of a second
saturated a mix thread, and [its demotion](stalls.md#where-stalls-come-from) made the backlog worse. Fallback decoders were
1% of the samples. The long gaps did not recur.

`6fe7f25` therefore spends a faster engine on margin instead of seats. That price passed
[five runs of six](../docs/performance.md#the-seat-limit), together with early mixing and the end of demotion. On a quiet Zen 3
host the old price passes too, so these alternating runs show only the margin:

| Commit | Passed | Lateness p99.9, ms | Server CPU, us per singer-frame |
|---|---|---|---|
| `3f898ad` | 3 of 3 | 2.6, 2.2, 2.3 | 44.6, 43.6, 41.9 |
| `6fe7f25` | 3 of 3 | 1.9, 1.8, 1.8 | 41.2, 42.8, 40.7 |

Three instrumented runs at the old price with early mixing, on 13 cores of an otherwise saturated Zen 5 machine, had
5, 9 and 12 late windows; two were invalid.

## What is left

On Zen 3, about one mixer in ten still calibrates up to 65% too slow when several start together, and offers fewer seats.

## Codec profiles

The engine alone, in us per member-frame on Zen 5 before the codec's last speed-up (measured, medians):

| Rooms | Cost |
|---|---|
| 2 members; with 30% loss | 0.5; 2.4 |
| 3; 8 members | 4.3; 4.5 |
| 8, loud; with 30% loss | 4.8; 6.4 |
| 8, loud, predicted, 80 kbit/s, 10% loss | 6.6 |

**A price by room size** was not built. Only duets are cheaper, they hold 16% of the reference seats, and one change of gain
ends their saving. By calculation it is worth under 5%.

**A price by profile** was. On Zen 3 the probe fell from about 12 us, inferred from 420 seats, to 7.9, which with sockets raised
the singers per core from 347 to 412 (`0d676b3`, which also has one codec change). The first idea was to conceal off-profile frames
when the thread falls behind, but a concealed frame costs more than a decoded one for 0.5 s, so that would feed the overload.
A thread instead counts such senders against its unused seats, and fades out those beyond.

**Calibration** now prepares its packets once and takes the fastest 3 ms frame of 1.5 s. In six starts of twelve mixers on Zen 3,
all 72 results lay between 7.86 and 8.08 us. It can still be wrong: one mixer of a later run measured 9.7 against 6.7.

**The overhead with AF_XDP** began as a guess of 14 us. The worst case then used 65 to 76% of the survivors' cores, passing once
and missing `timeliness` once, so it became 13. With sockets it stayed at 20.

## The price of the whole path

All figures are measured. First, single runs with six mixers and a fixed limit. CPU is that of a surviving mixer process.
In the later build, which is not on main, the engine calibrated at 5.8 us. `4697f9e3` precedes the gains of the packet path, the codec and the control
thread, and ran on another host, with a load generator that fell behind.

| Commit | Workload | Seat limit | CPU, % | Result |
|---|---|---|---|---|
| `4697f9e3` | Worst case | 531 (default) | 70 to 78 | Invalid; command p99 5.3 s |
| `4697f9e3` | Worst case; reference | 700 and 830; 830 | Saturated | No recovery: late mixes make clients stream to standbys too |
| `4697f9e3` | Worst case, AF_XDP | 900 | 82 to 91 | Invalid |
| Later build | Worst case, `standard` | 557 (default) | 56 to 60 | Passed |
| Later build | The same | 650 | 66 to 69 | One window of one mixer 1.2% late, while `top` ran |
| Later build | The same | 750 | 65 to 72 | Passed |
| Later build | The same, AF_XDP | 735 (default) | 55 to 59, plus 18 in NAPI threads | Passed |
| Later build | Reference, 46 s | 700 | 50 to 53 | Passed; 459 and 379 singers a core |
| Later build | The same | 830 | 56 to 59 | One mixer 0.65% late in the window of the crash, untraced; 547 and 442 |

**11 us** (about 810 seats) was then tried on `e419dada`, alternating with the release. Singers are per mixer core and per server core.

| Build | Workload | Singers | Steal, % | Longest gap, ms | Command p99, ms | Result |
|---|---|---|---|---|---|---|
| `3f11dee7` | Reference | 438, 366 | 7.0 | 145 | 237 | Invalid; 32 violations of `timeliness` |
| `3f11dee7` | Reference | 381, 339 | 0.0 | 140 | 100 | Invalid; one window 0.16% late |
| `3f11dee7` | Reference | 440, 381 | 0.0 | 140 | 103 | Passed |
| 11 us | Reference | 667, 489 | 1.8 | 750 | 1,279 | Invalid; failed `timeliness`, `lag`, `failover_gap`, `command_order` and `all_saved` |
| 11 us | Reference | 668, 530 | 0.0 | 140 | 231 | Passed |
| 11 us | Reference | 667, 524 | 0.0 | 160 | 401 | Passed |
| 11 us | Worst case, `standard` | 520, 438 | 1.9 | 90 | 753 | Passed |
| 11 us | Worst case, `standard` | 523, 452 | 0.0 | 250 | 134 | Failed: two windows, 3.4% and 0.12% late |
| 11 us | Worst case, `celt` | 417, 364 | 0.0 | 90 | 118 | Passed |

It gives 1.52 times the release's singers per mixer core and 1.38 to 1.39 per server core, but was rejected for the failed worst case.
7.5 us for AF_XDP was never run, so AF_XDP stays at 13.

**13.5 us** (about 720 seats) was chosen because 750 had passed. These runs of `5e093a6c` followed, in another virtual machine:

| Workload | Singers | Steal, % | Longest gap, ms | Command p99, ms | Result |
|---|---|---|---|---|---|
| Reference | 584, 456 | 0.4 | 125 | 211 | Passed |
| Reference | 584, 468 | 0.0 | 125 | 198 | Passed |
| Reference | 591, 475 | 0.0 | 120 | 280 | Passed |
| Reference, AF_XDP | 606, 459 | 0.1 | 160 | 5,458 | Failed `command_order` |
| Reference, 3 mixers of 4 cores | 475, 393 | 0.1 | 150 | 662 | Passed |
| Reference, 2 mixers of 8 cores | 355, 310 | 0.0 | 160 | 208 | Passed |
| Worst case, `standard` | 460, 401 | 0.0 | 90 | 166 | Passed |
| Worst case, `standard` | 463, 406 | 0.0 | 105 | 127 | Passed |
| Worst case, `standard` | 441, 386 | 0.0 | 250 | 284 | Failed: one window 4.8% late |
| Worst case, `celt` | 369, 326 | 0.0 | 100 | 115 | Passed |
| Worst case, `standard`, AF_XDP | 472, 400 | 0.0 | 90 | 235 | Passed |

The guess that 11% fewer seats would remove the failure was wrong. At both prices one mixer was late in the window in which
loss begins, with a gap of 250 ms and no steal time, and then recovered. The cause is not traced, and one passing run
does not show that 557 seats avoid it.

**The price is therefore 20 us again.** A default at which the worst case fails would buy seats with late mixes. At 720 seats the survivors use about 70% of their cores,
so the next step is to trace that window ([MISS-91](bugs/bug-MISS-91-late-window-at-the-onset-of-loss.md)), and not more speed.

The trace, and the price of 13 us that followed, are in [worst-case-overload.md](worst-case-overload.md).

## The price on the running thread

The overhead of 13 us is a constant from loopback runs on Zen 3, and the calibration takes the engine's fastest frame. So all of these machines get a price of about 21.6 us, which must also cover the writer and control threads (measured):

| Machine | Mix thread, us per singer-frame |
|---|---|
| Zen 3, loopback, quiet host | About 18, by [extrapolation](frame-cost.md) |
| Zen 3 behind a virtual network device, 515 singers a thread | 25 |
| AMD EPYC with 13 to 33% steal time | 26 to 34, by samples. All six runs of `reference` overloaded their mixers |
| A shared Ice Lake Xeon, 230 and then 460 singers | 29 to 36, by samples |

| Option | Result |
|---|---|
| Time loopback datagrams at start-up | Not built. It sees neither the network device nor a neighbour that starts later |
| Calibrate all threads at once | Rejected earlier, above. The factor 1.5 already stands for a busy sibling |
| Extrapolate the running thread's load to its limit (kept) | Below |
| Also lower the limit that peers and moves use | Not built. An alarm storm raises every thread's cost at once, and moves would add to it. So a slow mixer among fast ones still gets its whole share of a dead peer's rooms |

`SeatCostMeter` assumes 12% of a core for wake-ups and empty lanes. On the Xeon, a thread took 19% with 80 singers, 36% with 219, and 55% with 440 and no standby rooms.

The test had `reference` on two one-core mixers, with 60% of their advertised seats offered within 18 s, and a crash at 24 s. In its own network namespace, 900 nftables rules stood for a slow device, and about tripled a seat's cost.
Runs alternated on four shared vCPUs of the Xeon (measured).

| Build | Singers admitted | Concealed, % | Late mixes of the survivor from 30 s, % | Command p99, s |
|---|---|---|---|---|
| dc825b97 | 452, 462, 470 | 18.9, 10.8, 5.6 | 86, 64, 86 | 12.4, 3.7, 1.8 |
| c7734a6b | 190, 318, 282 | 0.7, 3.7, 1.4 | 0, 20, 27 | 8.9, 0.2, 0.3 |

The first run of c7734a6b met a load average of 120, and also failed `failover_gap` and `all_saved`. That was not traced. Without the rules, one run admitted all 462 singers and had no late window.

**It does not remove the overload.** The same seats took 38 to 70% of the core from one second to another, rooms are admitted in the cheap seconds too, and the survivor then has a tenth too many.

| Earlier version | What was wrong |
|---|---|
| cb7a0057: CPU time, from 40% of a core, the highest of three estimates | A ramp passed the capacity before the third estimate. At full size, with 13% steal time, it refused no room, and the mixers fell behind |
| 73aaad73: from 25% | It admitted 386 to 438 singers where its own later estimates were about 340 |
| 9d98472f: the median | Concealed 1.2, 2.1 and 0.7% against 14.9, 22.4 and 20.6 at dc825b97. It still left stolen time out |

The last version has not run at full size. By calculation, `reference` on a quiet Zen 3 host gives it an estimate of about 970 seats, so it should change nothing there.
