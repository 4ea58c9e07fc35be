# Overload in the worst case

## Problem

With 720 seats a thread, `worst-case.toml` in the standard profile failed one run in three, in the window in which every link begins to lose 10%
([MISS-91](bug-MISS-91-late-window-at-the-onset-of-loss.md)). That kept the default at 557 seats, although `reference` passed at 810.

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
