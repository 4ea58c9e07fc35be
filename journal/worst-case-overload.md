# Overload in the worst case

## Problem

With 720 seats a thread, `worst-case.toml` in the standard profile failed one run in three, in the window in which every link begins to lose 10%
([MISS-91](bugs/bug-MISS-91-late-window-at-the-onset-of-loss.md)). That kept the default at 557 seats, although `reference` passed at 810.

## Trace

A temporary build recorded each mix thread's CPU time and counters every 50 ms. Measured on Zen 3 at dea5c342, with 850 seats. The rows are the latest mixer of one run; counts are per tick.

| Time, s | CPU, % | Datagrams received | Of which relayed | Mixes sent | Late mixes in the period |
|---|---|---|---|---|---|
| 29.15 to 30.00 | 71 | 852 | 0 | 818 | 0 |
| 30.00 to 30.10 | 87 | 1,075 | 131 | 808 | 0 |
| 30.10 to 30.15 | 99 | 1,175 | 173 | 771 | 0 |
| 30.15 to 30.30 | 99 | 1,148 | 164 | 811 | 5,288 |
| 30.40 to 30.70 | 77 | 1,118 | 113 | 818 | 0 |

Two lost packets in a row, in either direction, raise an alarm, so each client raises about two a second until its margin has grown. An alarm sends each standby three or four packets.
A standby answered every one, and relayed most to the primary. Each of those sends costs about as much as a mix's. Ten seconds later the same loss costs a third as much.

The overload does feed itself. At 950 seats, a late mixer received up to 1,986 datagrams a tick and sent 263 mixes. In another run, one late mixer made a full peer begin 22 backups within 50 ms,
because a backup took its seats only at its first tick, and each room still saw free seats.

**Wrong guess: concealment.** The pitch search is 0.3% of the thread at 10% loss. No page fault or stall coincided with the late mixes.

## Changes

| Change | Its own effect |
|---|---|
| A client waits 40 ms longer while the primary's packets still arrive, since that primary has not failed | With the next row: at the onset, extra datagrams per tick fell from 139 to 57, relayed ones from 67 to 17, and the thread's extra CPU from 27% to 15%. Measured on an Intel Xeon, four mixers of 560 seats, one run each |
| A standby that hears the primary answers and relays alarms younger than 30 ms only within a budget: 4 packets a tick, and one per 128 seats | Not measured apart. It also covers older apps. `reference` relays about 5 packets a tick |
| A backup takes its seats when it begins | Not measured apart. It does nothing until a mixer is late |

Making every new alarm wait would be simpler, but would add 40 ms to the gap of any member who is cut off. With the budget, that happens only in a storm of alarms. Above a round trip of 80 ms nothing waits,
because the gap limit has no time for it. A cluster whose members all have such round trips and heavy loss is therefore not protected.

## The longest gap

Fewer alarms also mean a smaller margin, which changed the gap of a failover. Simulated: `reference` on three mixers of 1,000 seats, three to six seeds. The rate is the highest of
the three links of `ClientLinkTest.JitterKeepsTheUplinkWithinItsRates`, whose limit is 175.

| Client | Gap p99, ms | Longest, by seed | kbit/s |
|---|---|---|---|
| Before | 120 | 125, 125, 125, 160 | Not recorded |
| Early duplication also where the alarm's margin makes the gap long | 120 | 120, 120, 125, 140, 140, 125 | 172 |
| And the later alarm for uplink loss | 100 | 105, 120, 110, 120, 120, 105 | **188** |
| And the avoided alarms still raise the margin | 120 | 125, 125, 125, 140, 125, 125 | 170 |
| Instead, early duplication learns its own margin: 2 ms for each false start, less 2 ms a second (kept) | 100 to 105 | 120, 125, 120 | 171 |

Early duplication had borrowed the alarms' margin. That was too long on a mobile link, and too short on a lossy one once alarms became rare.

## The price

Measured on Zen 3, one run per row. dea5c342 has none of the changes above. Singers are per mixer core and per server core. The worst case has the standard profile.

| Commit | Workload | Seats | Singers | Steal, % | Command p99, ms | Result |
|---|---|---|---|---|---|---|
| dea5c342 | Worst case | 850 | 545, 461 | 0.1 | 190 | Late mixes at the onset |
| | | 850 | 544, 458 | 0.1 | 817 | Overload, from 91% busy; gap of 340 ms |
| | | 950 | 613, 500 | 0.1 | 2,755 | Overload |
| | Reference | 900 | 737, 522 | 0.1 | 3,441 | Mixes in time, at up to 74% busy; 478 violations of `command_order` |
| | Reference, AF_XDP | 960 | 624, 453 | 0.5 | 4,347 | 539 violations of `admission`, 114 of `command_order` |
| | Reference, 3 x 4 cores | 850 | 559, 445 | 0.1 | 3,384 | 508 violations of `command_order`; gap of 160 ms |
| 68c175ea | Worst case | 830 | 533, 460 | 0.1 | 3,400 | Mixes in time; failed by that latency |
| | | 820 | 424, 370 | 17 | 176 | Late mixes |
| | | 760 | 487, 419 | 9 | 655 | Passed |
| | Reference | 830 | 680, 534 | 1.0 | 1,408 | Failed by that latency, and one window 0.14% late |
| | Reference, AF_XDP | 950 | 602, 546 | 39 | 4,710 | Collapsed; see below |
| | Reference, 3 x 4 cores | 620 | 394, 341 | 22 | 1,231 | Invalid |
| 63378691 | Worst case | 740 | 473, 417 | 0.1 | 459 | Passed |
| | Reference | 740 | 603, 494 | 0.1 | 175 | Passed |
| | | 740 | 603, 481 | 2.2 | 2,652 | Failed by that latency, and eight late windows |
| | | 740 | 607, 497 | 0.1 | 251 | Passed |
| | Reference, AF_XDP | 795 | 593, 456 | 0.4 | 8,612 | 300 violations of `command_order`, one of them 9 s into the run; three late windows |

The collapsed run ended after 80 s, with 6.2 million violations each of `saved_durable` and `exactly_once`. Its load generator was 10 million frames late, so the takes were probably never read back.
Its history was not kept, so that is not shown. Six more runs printed nothing, because the script that ran them ended its own shell. The baseline 70bce18 did not finish one run on a busy Intel Xeon within 110 s.

**The overhead is 13 us,** after 10.8 (830 seats) had been the default for 24 minutes. The guess was that the onset of loss alone set the limit. With that fixed, **commands set it, and not mixes.**

**What was left,** and is now in [command-bursts.md](command-bursts.md). The slow commands were not traced. The likely cause is the end of the run, at which 2,000 rooms stop each second. On an Intel Xeon, a stop with its seal and close took about 1.5 ms of the control threads, 3 of the stores,
and 2 each of the coordinators and etcd (one run of 650 rooms). A full mixer leaves its control thread 10 to 25% of a core, and the real-time clients leave the other servers about 7 of 20 vCPUs. With AF_XDP, commands are slow while rooms open too.
The next measurement needs latencies by time, and the clients on another machine.

The mix thread's cost per frame is unchanged, at about 17 us on Zen 3 and 10 on the Xeon. Segmentation offload needs many datagrams for one address, and a full thread's batches are already full. A price by codec profile exists, and the standard profile is the one that failed.
Calibration now fills all 32 lanes, which took the engine's figure from 5.8 to 5.6 us.
