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
