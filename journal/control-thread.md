# The cost of a mixer's control thread

Figures are measured unless labelled otherwise, on six shared cores of a 32-core AMD EPYC VM with a load average of 30 to 80.

## Problem

The control thread cost 4.1 to 5.6 us per singer-frame against a budget of 1.5, and capped a process at 6,400 seats. The guess
was that saving frames dominated. A profile with 460 singers a mixer showed otherwise: about half of it was maintenance. Each room
ran a round every 250 ms on three mixers, and a round took about 25 us of allocations and cache misses to decide nothing.

## Result

`reference` without its fault, three mixers and 1,034 singers, alternating. The control threads' CPU time during 12 s of singing:

| Version | us per singer-frame | Save latency p99, ms |
|---|---|---|
| Before | 3.64, 4.03, 3.87 | 353, 507, 386 |
| After | 2.85, 2.34, 2.16 | 30,515, 560, 591 |

The first new run met a load average near 80 and fell far behind with saving. The cause was not established; the control thread has a
low priority and competed with compilers. An earlier run of the old version under such load reached 5,550 ms.

The budget is missed. `store_benchmark` shows the floor of this design: its writer takes 1.0 to 1.2 us before and after, half of it
encrypting and sending each byte three times. The rest is 220 wake-ups a second, commands, and caches that the mix thread has emptied.

## Changes

The machine was too noisy to time most steps apart, so these are shares of the control thread's samples.

| Change | Its own effect |
|---|---|
| Quiet rooms skip rounds: 1.5 rounds a second per room instead of 12 | Maintenance fell from about 50% to 11%, the check of the skipped rounds included |
| One timeout timer per connection instead of one per call | About 80 fewer wake-ups a second (calculated) |
| Frames are collected every 40 ms instead of 10 | Appending fell from 18% to about 11% |
| A chunk is sent from the buffer in which it was built, spans 400 ms, and is acknowledged in one range per member | Not distinguishable in the writer: 0.80 against 0.82 us |
| One sending thread for every four mix threads | Moves encryption and sockets, 24% in sends alone, off the control thread. Saves no CPU |

## Quiet rooms

Running all rounds less often would have slowed every reaction that a round makes. Notices from the mix thread would need no
polling, but a full queue or a hung thread would lose them. Instead a skipped round becomes an entry in one task per thread,
which takes the room's snapshot and compares it with the quiet state. Any difference starts the real round 10 ms late.

Rounds count time, so a room is quiet only once each of those counters has passed its last threshold. A new counter must be added to
`RoomController::may_skip_rounds()`. The isolation fence was missed at first for that reason.

## Not built

| Option | Why not |
|---|---|
| The mix thread writes frames into their chunks | It copies each frame once either way. A sequential queue is the cheapest place for it, and a buffer per room would move the cache misses to the real-time thread. At most 0.2 us (calculated) |
| Waking the control thread by an `eventfd` instead of every 10 ms | About 0.1 us (calculated), for a system call on the mix thread |
| A control thread per mix thread | It is the only way to remove the cap, and equals running several mixers on a machine |
