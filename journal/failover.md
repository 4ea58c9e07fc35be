# When a standby takes over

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

The last sweep, `cuckoo-harness seeds --first 1 --count 10000` at 6f44628, failed 4 seeds and passed the pooled
checks. The goal of none is not met.

| Seeds | Failure | Cause |
|---|---|---|
| 5921 | A 324 ms gap | The primary dies while cut off from its standbys, and two of three members lose their links before their alarms count. New in this sweep |
| 4922, 8810, 9839 | Commands take 5.7 to 8.8 s | Commits of 1.2 to 2 s |

Outside that range, seed 700471 still fails with unfinished takes. Commit timeouts delay its stop by 11.5 s, so the
20 s grace period for crashed singers outlasts the harness, which waits 30 s from the planned stop.

## A lag rise that no pair had

Seeds 41 to 60 once failed the pooled `survivors` check, with a p99 of 179 ms before and 196 ms after. A pair in
seed 45 has 195 ms in both periods, but 85 samples before and 249 after. Unrelated timing changes hid that failure,
while seeds 221 to 240 showed the same: 178 and 193 ms, or 191 and 193 ms with equal weights. Unequal weights can also
hide a rise: the baseline p50 of seeds 101 to 120 was 93 ms instead of 60 ms. The checker now resamples each
pair's baseline to its later sample count, with the same limits.

Single pairs can still gain lag. One on a mobile link in seed 277 gains 35 ms after its own outage, and that seed's
p99 rises 17 ms without the outage. This is not traced.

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
