# Mixers that are slow, unequal or starved

Figures are simulated unless they say otherwise, one run each.

## A slow mixer was worse than a dead one

At [a tenth of the peak](peak.md), one machine ran slowly for half a second, kept sending heartbeats, and caused gaps of
670 ms. The simulator's CPU was free, so it had never shown that. The `slow_cpu` fault charges time per datagram, until the
thread needs `cpu_load` cores. These runs are `mixer-slow` with mixers of 200 seats, four in the first row and three in the rest.
The first row also charged every sent datagram like a mix.

| Longest gap in ms, by `cpu_load` | 1.1 | 1.5 | 2 | 3 | 6 |
|---|---|---|---|---|---|
| Before | 200 | 505 | 680 | 260 | 225 |
| Skip the backlog, report the overload in heartbeats, shed rooms over 0.6 s | | 270 | 210 | 185 | 305 |
| A late heartbeat counts as being behind; report after 50 ms, not 60 | | 270 | 220 | 145 | 220 |
| Early duplication counts as evidence; shed faster the later the mixes are | 140 | 200 | 220 | 140 | 200 |
| Shed slowly while no tick is skipped (kept), on a later build | 140 | 210 | 230 | 140 | 265 |

A moderate overload was the worst. Earliest-deadline-first scheduling made every mix about 100 ms late, and so useless, while
acknowledgements still came often enough to prevent an alarm. A severe one stops the heartbeats.

With a 90 ms round trip and a load of 2, the gap was 320 ms. Shedding twice as fast did not change that, nor did a handover without
warm-up. Counting the frames that clients already duplicate when a mix is overdue cut it to 150 ms.

| Not built | Why |
|---|---|
| Always skip a tick that is 20 ms late | After a single stall, a thread with spare CPU can still serve listeners with long buffers |
| Stop the heartbeats when overloaded | When all mixers are slow, every room would move again and again |
| Shed all rooms at once | A 10% overload would cost the peers a whole mixer's load. With the ramp, 16 of 46 rooms move |

**Shedding overshot on real processes.** In `worst-case`, with four survivors at their seat limit, a thread that was at most 14 ms late shed 32 rooms, and
a receiver then shed 55. One mixer ended with about 650 singers against a limit of 508, because the control thread reports the reserve only every 250 ms.
The longest gap was 140 ms, in a run that the load generator made invalid. The mix thread now counts its own seats, and sheds five times more slowly while it skips no tick.
The next run had 3 changes of primary besides the crashes instead of 111, and a longest gap of 100 ms. It failed `timeliness` and `survivors`.

### When all mixers are slow

| Changes of primary in 152 rooms, by `cpu_load` | 1.5 | 2 | 3 |
|---|---|---|---|
| An overloaded standby ignores alarms and does not answer them | | 144 | 123 |
| Heartbeats alternate with mixing; the longest heartbeat timeout | 68 | 114 | 107 |
| The standby tells clients to send only probes; alarms get 100 ms after an overload ends (kept) | 0 | 0 | 0 |

- **A livelock.** A poll that sent heartbeats returned without mixing. Once receiving took longer than their 15 ms interval, the thread
  sent nothing else. This may be what happened at scale; it was not shown there.
- **Alarms fed the overload.** They triple a mixer's input, and at a load of 1.5 only 4% of the mixes were sent. With probes it is 40%.
  The wrong guess was that unanswered clients would fall back to probes by themselves: each mix that did arrive restarted their alarm.
- At a load of 2 on every mixer, only 7% of the mixes are sent, because receiving comes first. Shedding input was not tried.

## A superseded segment under overload

Three overloaded runs on real processes failed `seek_position`. In the one whose report was kept, commands took 3.6 s, and one mixer
mixed several rooms past their stop. Its history was not kept. The simulator shows the same violation if a standby's
control thread is paused: its mix thread takes the room over, and only the control thread could read the announcements that clients relayed.

| Option | Outcome |
|---|---|
| Trust the stamps of the members' frames | Not built: a member could move the whole room |
| Withhold the mix while a member is ahead | Not built: a member could silence the room |
| The mix thread verifies announcements and reads their segments | Kept: 22,258 violations became 0. It needed an HMAC and a parser that do not allocate |

## Rooms that moved between unequal mixers

Three scenarios on real processes moved two to six rooms once too often. After a loss, five mixers are exactly full, and with unequal
calibrated limits some are a few seats over and others a few under. Limits of 76 to 100 seats reproduce it: five extra moves in 127 rooms.

Moves now start only at an imbalance of an eighth of the seat limit, and continue until the thread is within its capacity. That leaves none.
The cost is that a thread can lack up to that much of its reserve until rooms close. A threshold without the hysteresis would leave every thread short by it, and a
longer delay would only postpone the moves.

## Gaps on a drain

`rolling-restart` had a gap of 40.04 ms against its 40 ms. The guess was that a handover makes late frames likelier. It does not:
0.4 to 0.5% of the mixes lacked a frame, before and after alike. The checker now subtracts frames that the emulated link's jitter made late, as the promise says.

A handover did lose the arrival histogram. The margin for a short window raised the deadline by 2 ms, and about half of the listeners stretched
their playout by a pitch period. An inherited deadline now rises only if frames miss it. That cut the median gap from 5 to 0.01 ms. With the checker's change too, the
longest fell from 30 to 10 ms, among 217 handovers. The remaining stretches are as frequent as without a drain.

## Mixes unsent after an address change

The limit on amplification let the mixer send only the path token at first: 443 mixes were never sent in 222 address changes. They now go to the previous
address. That helps a client only while the old path still works. Allowing three times the received bytes would deliver them, but would make the mixer an amplifier.
