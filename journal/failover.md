# When a standby takes over

The takeover rules of this page were [replaced](backup-mixing.md). Its other findings still apply.

## Problem

A silent death must cost at most 300 ms at a 180 ms round trip, while good mobile links stall for that
long about once a minute. The gap is the alarm timeout plus the singer's round trip plus up to one tick,
which leaves about 50 ms to detect the failure and 40 ms for a second standby to wait its turn.

All figures here are simulated, from `cuckoo-harness seeds`. The generator and the checker changed during
this work, so a seed number identifies a finding only at the commit that fixed it.

## What the random faults found

The first version followed the starting design: heartbeat silence plus one streaming client, or a majority.
It passed all 13 scripted tests at once, and failed 37 of the first 200 seeds.

| Finding | Worst gap | Cause | Change |
|---|---|---|---|
| Four mixers took one room in 220 ms | 480 ms | Mixers were cut off only from each other, so one lost packet was evidence enough. Each takeover alarmed the clients for a round trip, and each claim dropped mixers that clients knew | Silence counts for 400 ms, not 1 s. A new primary gets a round trip to acknowledge. A claim only reorders the placement |
| A frozen mixer took the room back on waking | 370 ms | Most likely the control thread saw 5 s without a beacon before the mix thread had read its socket | That silence is counted in maintenance rounds |
| A mixer that could send but not receive took over | 400 ms | It saw heartbeats stop, and used a client packet from before | The packet must be newer than the silence |
| No majority | 640 ms | Two of four members had crashed 140 ms earlier and still counted | The primary reports when no member hears it |
| A room was left with no standby | 12 s | Introduced by lowering the "standby lost" threshold from 1 s to 200 ms: a cut-off primary replaced both standbys from stale peer status | One replacement at a time, and the recruit must answer first |
| A healthy standby was dropped and a dead one kept | 1,200 ms | Rebalancing put a recruit first and cut the list to two | A recruit ranks second until clients know it |
| A singer was inaudible after a route change | 1,140 ms | Not a failover fault: the deadline rose too slowly | A fast attack in the deadline rule |
| A timely frame was dropped after a suspension | 20 ms | The client replaced a session that still worked. The wrong guesses were the rate limit and the replay window | The old session gets 150 ms to answer first |

The common lesson is that a false takeover is harmless only if it changes nothing but the epoch.

## Handover through the clients

A primary that is cut off from all servers cannot ask a standby to take over, but its clients reach both.
So every downlink carries the mixer's health, and clients stream to a healthier standby. Drains use the
same path. No frame has to be agreed on: the old primary mixes until it sees the higher epoch, and
clients play each tick once.

## Ten thousand seeds

Successive sweeps failed 56 of 4,000, then 42, 5, 6, 9 and 4 of 10,000 seeds. Each change moves the timing, so each
sweep found new cases. The fixed ones are in `workloads/regressions/`.

| Finding | Cause | Change |
|---|---|---|
| A take was lost | A room was created on a mixer just cut off from mixers and stores, so no standby ever held it | Joins wait for one standby |
| Takes never finished | Only members hand a room over, and it had none | Beacons carry the health of an empty room. A request to the standby was tried first, but TCP fails in a one-way partition |
| A superseded segment was mixed; a 360 ms gap | A cut-off standby took over and was dropped, then claimed the record or mixed on | It claims only if members stay, and stops mixing if they leave. The real primary passes its epoch |
| A stale standby took a live room | It sent heartbeats but received nothing, so nobody replaced it | Heartbeats report unanswered ones |
| Gaps of 320 to 1,982 ms | A member returned from an outage to mixers that it did not know | The first standby keeps its rank during an outage |
| Gaps of 320 and 340 ms | An old alarm counted against the new primary | Alarms count from the takeover |
| A take finished after 32 s | A mixer that learned of the stop late restarted the grace period | It counts from the stop |
| Commands took 2.4 s | A standby reported etcd's return after 3 s | After 0.5 s, and at once to the members |
| A 1,090 ms gap | A woken former primary set its room clock from a beacon 0.9 s old | Its own clock bounds the first beacon too |
| A seek was announced seconds late | The first standby consented in a round that a dead one failed. Recording consent per standby was tried first and did not help | The first standby is asked last, at the cost of one more round trip |
| Gaps of 340 and 580 ms | A member's outage began just as a drain named a new mixer | The drain waits for the member |
| Gaps of 305 and 320 ms | The primary dropped a cut-off standby that members had just begun to follow | No replacement while a member has just fallen silent |
| 200 ms of unsent mixes | A cut-off standby took over on the health in an old beacon. The wrong guess was an expired lease | The beacon must be newer than the standby's recovery |

Real overloaded hosts showed what the simulator, where CPU is free, could not. A starved control thread took its
timeouts for an outage and handed all rooms away. Rooms on bad links changed primary once a second without end.
Rooms never moved back, so the next stall cascaded. The damping, backoff and moves that answer these have
unit tests only; they were not measured on such hosts again.

That left 4 of 10,000 seeds at 6f44628.

## Dense variants

A sweep finds a fault of one in 10,000 once, and any timing change hides it again. So the generator's faults were also
drawn within a second of each other, in three families: with client events, with a slow etcd, and with elections. These
failed up to 1%, 5 to 9% and none of their seeds. [Command order](command-order.md#slow-commits) has the second family.

| Finding | Cause | Change |
|---|---|---|
| A 324 ms gap (5921) | The primary died while cut off from its standbys, and only one member could tell | One confirmed alarm suffices if the primary is silent |
| A take was never saved (2002276) | Every member relaunched while the primary was cut off from mixers and stores, so no standby would open a session | A standby without members reads joins from etcd |
| Eight frames missing without a hole (1003339) | A singer joined when a stop and the next play were both announced | The singer starts after the old take |
| Gaps of 305 and 320 ms | A member with a new address stayed with a former primary that had not heard of its successor | Clients tell the former primary at once |
| A 450 ms gap (5155) | Frames missed the room's deadline but not their link's budget, so the fast attack never fired | Either counts |
| Timely frames not mixed (1490) | After an outage a duplicated stream got no answer, and its session was replaced | A silent link asks for an answer |
| A command took 2.1 s (2221) | A primary without etcd looked healthier than standbys that did not yet report recovered stores | It rates its stores as they do |
| Unfinished takes (700471) | The harness counted 30 s from the planned stop | It counts from the real one |

Seeds 1 to 10,000 pass at 8a504ba. They guided the fixes, so the true rate is better shown by 10,000 new seeds from
100001, of which two failed. One of them, 107353, [is fixed](take-store-replication.md#a-placement-leader-that-receives-nothing).

## Independent random streams

All components drew from one generator, so one added packet changed every later latency, and fixed-seed tests failed after
unrelated changes. Each host, socket, connection and etcd client now has its own stream, and a link is reseeded every 20 ms. The one
reshuffle that this caused failed two regression seeds on [command latency](command-order.md#commits-across-a-failover),
and showed two wrong tests:

- CI pooled 20 seeds, although pools of 50 were known to fail by chance. It now pools 250.
- The checker's test link had no jitter, so no frame was 2 ms early and `mix_complete` had cases only by accident. Random jitter then
  failed a test by three late frames, and the `smooth` preset failed three others. A periodic delay works.

The streams also allow a control run without the fault. Of 400 seeds, 50 comparisons missed the promised limits against the period
before the fault, and 4 against the control: three by one frame, and one because a later fault hit other rooms there. So single seeds went from no
lag limit to the promised one, and from 30 spare frames to 8. That exposed three false takeovers in 10,000 seeds. Lag still failed
10 of 4,000 seeds; five of the six that were traced had a mobile singer join, whose first few packets set the room's deadline.

Making the simulator faster was dropped: no function has over 5% of its time.

## Later findings

Each has a scripted test in `tests/mixer`, or a unit test of the rule.

| Finding | Cause | Change |
|---|---|---|
| A live room was taken for empty (103817) | Commits of 2.6 s delayed the record that forbids it | The standby asks the primary through a coordinator, and mixes only after its claim |
| A take was never finished (203585) | Introduced by that change: a hung mix thread's last snapshot still showed members | A hung thread reports none |
| An 865 ms gap (44) | A partition held a standby's first sync for 0.8 s, which set its room clock, and no beacon followed | Later syncs correct the clock, and a slow first one is repeated |
| A 2.2 s gap (22091) | A working standby was replaced while the other was cut off one way, but not yet counted as lost | The remaining standby must answer first |
| Gaps of 320 to 420 ms | The primary failed just after a drain named a new target, which took over on its nearest members' alarms | The target leaves that to the second standby. Failing runs with the fault 150 or 300 ms into a drain: 20 of 96, then none |
| Frames were never saved (201259) | An outage expired every lease, and the room was placed again before its standby had registered. Two mixers without etcd kept the members | A recovery waits 1.5 s, syncs reach unregistered mixers, and members ask after 15 s |
| False takeovers (4244, 7993, 9045) | A standby was cut off for 85 to 175 ms while one member had a loss burst | One alarm does not suffice if both peers fell silent together |
| 80 ms of unsent mixes (6505) | A replaced primary announced a slow write that dropped its successor | It leaves that to the successor's claim |

At first, members whose primary lacked etcd asked a coordinator only if a standby was silent, so that clients would not poll during
an outage of etcd. That was the wrong trade: three mixers that were cut off together kept their members, and the take was sealed
without them. `room-mixers-cut-off`, simulated on mixers of 40 seats, lost 6,116 to 24,486 of about 145,000 frames in each of three seeds.
Members now always ask after 15 s. Those seeds and 30 more runs, with songs of 16 to 50 s, lost none. The backoff of 8 s limits
the polling to about 25,000 requests a second at the peak (extrapolated). In the 12 runs whose song was stopped within those 15 s,
the cut-off mixers kept mixing it, which fails `seek_position`.

## Open failures

Seeds 1 to 10,000 pass at 297c4aa. Of 10,000 new seeds from 300001, seven failed. In 308088 a take was unfinished after 30 s,
because six random retries of its seal went to a store that was cut off from the others; a retry now avoids the last replica. These remain:

| Seed | Effect | Cause |
|---|---|---|
| 308901 | A 335 ms gap | At a seek 0.5 s after a takeover, a mobile singer's lead fell by 22 ms, probably on the successor's first estimate. The deadline followed too slowly |
| 305490 | A command takes 6.6 s against 6.4 | Commits of 1.8 s, with the primary and a standby cut off from etcd; not traced |
| 306713 | Median lag rises 16 ms | A standby that was cut off for 375 ms took a room, just after a link change had raised its deadline |
| 309245 | Lag p99 rises 10.02 ms | Not traced |
| 300457, 305402 | 10 and 8 late mixes | The mixer froze just before a room's first mix. The checker counts a fault as a room's failover only after that mix |

At 12d25c8, 20 of 10,000 seeds from 30000001 failed. So did six `--store-outages` seeds from 31000001, among 200 finished runs and two
batches of 100 that timed out. In the eleven `all_saved` and `saved_durable` seeds, no acknowledged frame is missing and no take has a wrong frame.
Ten have every captured frame. 31000014 lacks the 160 unacknowledged frames of an app that was killed during a store outage and never relaunched.

| Seeds | Effect | Cause |
|---|---|---|
| 31000243 (fixed) | 52 saved frames are sent again | A take with a backlog is uploaded whole at its end, but its last frames stayed in the outbox, which resent them to a new primary. The outbox now drops them |
| 30005995 (fixed) | A command takes 8.1 s, and the next 3.8 s, on a healthy etcd | Older writes timed out after newer ones had taken 2 ms, and raised the mixer's commit estimate to 5 s. A position was scheduled that far ahead. The estimate now ignores such writes |
| 30009059 | A 6.3 s gap, and over 4% concealed | A slow commit made the room's creation be retried on several mixers. A standby refuses the room while its own attempt is pending, and the other two mixers were killed in that time. The room was placed again, as after the loss of all three |
| 31000014, 31000087, 31000189, 31000276, 31000345 | Takes finish up to 21 s after a silent store returns, which is up to 50 minutes after their end | One store was wiped or rolled back, and a peer was silent. The seal then [needs the third store](../docs/take-store.md#trust-and-quorums). Probably the damaged store had not finished comparing, for which the checker allows 5 s; its trust was not traced |
| 30001545, 30007692, 30007948 | Takes finish after 30.6 to 31.8 s | A singer returns from an outage before the seal, and its backlog takes 8 to 12 s. The take finishes within 0.4 s of the last save, but the checker does not count the backlog of a member who was away |
| 30007943, 30009110 | Takes finish after 30.7 and up to 39.1 s | Outages and relaunches. The takes finish 10 and 19 s after the last save, probably because a brief return restarts the 20 s grace period |
| 30000160, 30001076, 30001153, 30003121, 30007035, 30008356 | Lag p99 of 256 to 274 ms | Not traced |
| 30004218 | 3.3% concealed | Not traced |
| 30001708, 30003518, 30008382 | 0.25 to 0.89% of one mixer's mixes are late in 10 s | Not traced |
| 30009249, 30009446 | Gaps of 363 and 306 ms | Not traced |
| 30001252 | Commands take 4.9 s against 4.5, with a slow etcd disk | Not traced |

## False takeovers on overloaded machines

A run on 60 mixers changed primary 6,320 times without a fault. The simulator now holds the traffic of each host and
path for Pareto-distributed times (`NetworkStallTest`; three seeds of 20 to 25 rooms).

| Changes of primary besides a crash | Stalls up to 120 ms | Up to 250 ms | Gap at the crash, ms |
|---|---|---|---|
| Before | 115, 83, 136 | 142, 133, 104 | 80 to 100 |
| Confirmed alarms and a majority of witnesses, with the fixed 45 ms timeout | 112, 73, 102 | Not run | 105 to 120 |
| With a timeout that follows jitter (kept) | 0, 3, 3 | 67, 42, 70 | 140 to 165 |

The wrong guess was that a client's stall coincided with a late heartbeat. Mostly the primary's whole machine stalls, and
every witness agrees, so only a longer timeout helps. It must be extrapolated from small delays, since the long ones are too
rare to learn from. On a quiet network it stays at 45 ms, and `reference` keeps its gap p99 of 100 ms. In one traced run, 75 of
147 changes were moves that rebalanced the mixers afterwards.

An alarm tripled a client's packets, and a queue above 2.5 s made it permanent. Unanswered standbys now get probes, which is
1.4 times the packets by arithmetic; the simulator has no bandwidth limit to measure it on.

## A lag rise that no pair had

Seeds 41 to 60 once failed the pooled `survivors` check, with a p99 of 179 ms before and 196 ms after. A pair in
seed 45 has 195 ms in both periods, but 85 samples before and 249 after. Unrelated timing changes hid that failure,
while seeds 221 to 240 showed the same: 178 and 193 ms, or 191 and 193 ms with equal weights. Unequal weights can also
hide a rise: the baseline p50 of seeds 101 to 120 was 93 ms instead of 60 ms. The checker now resamples each
pair's baseline to its later sample count, with the same limits.

Single pairs did gain lag, such as 35 ms in seed 277. Its outage was blamed, wrongly: the deadline stays flat through it,
and rises when a mobile singer joins. Lead cannot jump during a song, and the joiner's first estimate was short, so the whole room
waited. A margin of up to 10 ms cut that rise from 12 to 1 ms in seed 104. Without later joins and link changes, no seed of 3,500
gained over 14.5 ms, so those rooms are now judged per seed. Pools of 50 whole seeds failed 8 of 160 comparisons; pools of 250 rarely do.

## Duplicating the uplink

Simulated as in docs/failover.md, with seeds 101 to 103. The traces are 5G recordings from CICV5G; there was
no LTE trace. "Early" sends to the first standby once a mix is 12 ms late, on round trips above 55 ms.

| | Alarm only | Early (default) | Always |
|---|---|---|---|
| Reference: gap p99, ms | 120, 120, 125 | 100, 100, 100 | 60, 80, 70 |
| Reference: uplink, kbit/s | 162 | 163 | 317 |
| Reference: false takeovers | 0 | 0 | 0 |
| Takeovers in 12 mixer stalls of 30 to 50 ms | 9, 12, 10 | 7, 19, 14 | 220, 228, 210 |
| Urban: gap p99, ms | 230, 230, 300 | 260, 230, 300 | 230, 220, 260 |
| Road: gap p99, ms | 360, 285, 330 | 360, 280, 371 | 320, 371, 300 |
| Rural: gap p99, ms | 630, 700, 731 | 660, 660, 700 | 640, 700, 721 |
| Rural: false takeovers (none on the other traces) | 9, 15, 9 | 9, 12, 12 | 10, 14, 14 |
| Measured on a busy host: mixer CPU, s | | 29.5, 24.9, 23.9 | 34.2, 23.7, 25.0 |
| Measured on a busy host: false takeovers | | 0, 0, 26 | 166, 36, 0 |

Always duplicating halves the median gap, but doubles a phone's uplink and turns every 45 ms stall into a
takeover. On the traces the tail is the same in all three, so it comes from the link. Early duplication
reaches the 100 ms goal for 1% more uplink. Before the second standby waited 25 ms after an alarm, both
standbys took over in about one failover in forty.
