# Waves of stops, and control threads that lack CPU time

Real runs are of `control_plane_benchmark` on six cores of a shared Intel machine, with etcd and the stores on tmpfs. "Before" is dc825b97.

## What a take costs at its end

| Step | Writer | etcd writes | Needed for |
|---|---|---|---|
| The stop | Mixer | 1, and a rewrite if its position has expired | One order of commands |
| `seal_take` | Mixer | 1 | Mixers stop accepting the take's frames |
| The seal's key: created, decided, deleted | Store | 3 | One winner among concurrent seals |
| `finish_take` | Mixer | 1 | The event that members and the feed get |
| The close, and the record's deletion | Mixer | 2, once per room | Retries find their results |

Only the stop and the close have a caller with a limit of 1 s. The other five or six writes have 30 s or more, but competed equally.
At the end of the peak's workload, 2,000 rooms stop and close each second for 20 s: 16,000 writes a second (calculated), of which 4,000 are commands.
No write was removed. The seal's three are its consensus, and a change of that needs its model first.

## Slowness created work in three ways

**1. Slow consents rewrote a command without end.** A position is 620 ms ahead when its write has committed, and must be announced 450 ms ahead. The two consents are sequential, and each may take 160 ms.
So consents of 85 ms each succeeded, came too late, and caused a rewrite, which met the same delay. Positions now also allow for the longest consent of the last second, if that took over 60 ms.
Two slow standbys also failed in turns, because a failure was forgotten after 500 ms. A failure now renews the room's other one.

`SlowControlTest` (simulated) lets each control thread run only at intervals, while 12 rooms seek. Cells are writes per seek; mean latency in s; seeks that failed:

| Interval, ms | Before | With the allowance | And renewed failures |
|---|---|---|---|
| 40 | 1.0; 0.15; 0 | 1.0; 0.15; 0 | The same |
| 80 | 2.5; 0.77; 0 | 1.2; 0.39; 0 | 1.2; 0.37; 0 |
| 100 | 6.3; 2.3; 2 | 1.3; 0.52; 0 | The same |
| 130 | 11.2; 4.4; 5 | 1.7; 0.92; 0 | 1.8; 0.96; 0 |
| 200 | 8.0; 4.8; 7 | 2.6; 2.1; 0 | 2.6; 1.9; 0 |
| 300 | 4.9; 4.8; 5 | 5.4; 5.4; 6 | 2.6; 2.8; 0 |

[command-bursts.md](command-bursts.md) had rejected this, because it widens the time between consent and announcement. That happens only if a consent is quicker than the last second's longest,
and the position is then later by as much, so a successor has no less time for it.

**2. A late control thread woke every quiet room,** only to advertise that it refuses rooms, and stayed late. `QuietRooms` now keeps each room's `StallRecord`, and sets that health in the task that checks the rooms anyway.
Rooms also stayed awake on three mixers from their stop until their deletion, so a backlog of seals cost 12 rounds a second for each take. They now sleep once nothing is left to observe.
An outage of etcd still wakes all rooms, so rounds have a limit: 64 at a time for each mix thread.

**3. Seals queued in etcd before other mixers' commands.** `SealQueue` let a mixer run four seals while one of its own commands was overdue, and did not limit `seal_take`, `finish_take` or deletions.
With 600 mixers that is no limit at all. `BackgroundWrites` replaces it.

| Window of a mixer's background writes | Outcome |
|---|---|
| A share of 512, plus the commits of the last 100 ms | Built first. A mixer's writes commit together, so the window grew in every round trip, whatever the latency. etcd's queue reached 463 and 620 ms with 5 and 600 mixers (simulated) |
| Each commit adds up to half a write, in proportion to its margin below 200 ms (kept) | The queue stays under 250 ms with both sizes, and the wave takes under 5% longer than etcd's work (simulated) |
| A permit for the whole seal | Not built: seals that wait for a hung store would hold up the others. The stores' writes follow the rate of `seal_take` |
| The same window for commands | Not built: coordinators bound those in flight, and a slow disk of etcd would cost each command a third commit's time |
| A due `seal_take` joins the room's next command | Not built: every close would then start three writes of a store, past the window |

A room's deletion was also kept out of merged transactions, because it has a leased key like a creation. It is merged now.

## On real processes

"After" is these changes on top of 73aaad73, which also has the first changes of the etcd client. The host's speed varied by a factor of two between runs, so runs in turn show little. Every run is listed.

**The benchmark was wrong first.** Its one generator thread could not settle 150 stops a second, and showed a collapse (p99 6.1 s) in a wave that the same build served with a p99 of 0.14 s once there were four. The published runs had 250 stops a second per thread, on faster cores.

**A wave.** `5000 --mixers 4 --mixer-cores 2 --coordinators 3 --stores 3 0.1:45 1:10:kill-etcd-follower 1:30:stop=N`, in turn. Cells have three runs.

| N | Build | p99 of commands during a song, s | Failed attempts of all commands | Last take after the first stop, s |
|---|---|---|---|---|
| 1,700 | ab3e1213 | 3.8, 1.9, 0.32 | 168, 66, 0 | 18, 17, 12 |
| | Before | 1.8, 0.21, 0.20 | 8, 0, 0 | 15, 11, 11 |
| | After | 0.34, 0.17, 0.41 | 0, 0, 0 | 12, 11, 11 |
| 2,500 | Before | 3.8, 3.8, 0.17 | 19,210, 1,754, 0 | Over 30 for 1,955 takes, 22, 11 |
| | After | 3.8, 2.4, 0.84 | 5,851, 12, 0 | 29, 16, 13 |

The bug fixes between ab3e1213 and dc825b97 thus cost this wave nothing that shows. No run lowered the CPU time of a wave that the mixers can serve: 1.2 cores in both builds.
Over half of it is the mix threads', which send empty mixes for 10 s to each member who has settled and gone. At 2,500 stops those alone can fill both cores. Real members stay, so that was left as it is.
A control thread spends about 1.1 ms per command, its standbys' part and the take's end included. Its profile is flat: system calls 15%, allocation about as much, and rounds and their checks 17 to 22%, against about 30% before.

**The wave at full size.** `40000 --mixers 17 --mixer-cores 15 --coordinators 6 --stores 6 0.1:110 1:20:kill-etcd-follower 1:40:stop=10000` on 32 AMD EPYC vCPUs, in turn, with the same generator.
"After" is 1619c2f2, which also has the changes of the coordinators and the etcd client.

| Build | Steal time, % | p99 of commands during a song; of others, s | Failed attempts of commands | Refused creations | p99 of a take after its stop, s |
|---|---|---|---|---|---|
| Before | 23 | 3.8; 1.4 | 150,342 | 10,088 | 33.8 |
| After | 17 | 3.0; 2.0 | 14,355 | 909 | 14.8 |
| Before | 17 | 3.8; 2.1 | 137,031 | 12,165 | 30.4 |
| After | 24 | 2.6; 1.9 | 15,141 | 1,082 | 14.1 |
| Before | 0.1 | 3.8; 2.2 | 8,324 | 758 | 10.8 |
| After | 0.2 | 1.1; 0.71 | 0 | 55 | 6.4 |

The goal of 1 s and no failure is nearly met on a quiet host, and missed on a busy one. The mixers' CPU time is still the likely limit, because the results follow the steal time.

**Half the CPU time for 20 s.** `2500 --mixers 3 --mixer-cores 2 --coordinators 3 --stores 3 0.1:45 2:10 2:20 2:20`, with `taskset` moving the mixers to one core for the third phase.
Both builds ran at the same time on the same cores, so that the host treated them alike. About 285 commands and joins a second are offered to each.

| Build | Served a second during the cut | Failed attempts in it | Cores of its mixers | p99 under 1 s, after the cut's end |
|---|---|---|---|---|
| Before | 4, 21, 5 | 4,790, 5,384, 5,420 | 0.4 to 0.5 | Not in 20 s, from 15 s, not in 20 s |
| After | 165, 175, 238 | 248, 226, 39 | 0.6 | From 5 s, from 10 s, at once |

New rooms were refused from 5 to 10 s into the cut. With twice the rooms, four mixers and one build at a time, the cut was milder, and neither build collapsed. The old one then served 355, 573 and 560 a second, and the new one 361, 432 and 529:
no gain, and a loss is not excluded.

## The stores

A seal with audio cost three stores 16 ms together (112 takes of 100 s, one profile, with the last appends and the first reads). Listing the take's chunks, three times on each replica, was 15%, and hashing its last blocks 12%. The rest was flat.
At the peak's end each of 200 stores seals 10 takes a second, so nothing was changed there.
