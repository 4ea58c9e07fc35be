# Stalls that all mixers share

## Problem

On a busy host, a full cluster collapsed without a fault: 804 false takeovers, gaps of 6 s and commands of 9 s. A scripted pause of 150 ms gave a gap of 331 ms.
The simulator showed neither. Its mixers had free CPU time, and under `slow_cpu` they handled each datagram at once, so a stall left no backlog.

## Reproduction

Two changes made it repeat. A simulated mix thread under `slow_cpu` now has the real one's socket queue and receive loop. And the workload holds every thread at 65% with `slow_cpu` before the stall begins.
A pause of 90 ms then gave a gap of 510 ms. On real processes, `steal_cpu` at 0.5 gave commands of 5 to 7 s.

## Causes

| Cause | Change |
|---|---|
| The backlog holds several alarm packets of each member. Both standbys answered and relayed each, at about the cost of a mix apiece | A standby that is behind relays nothing, and answers a member once in 250 ms |
| Alarms outlast the stall by a round trip. Each standby saw an alarmed majority and backed the room up, which doubled all mixing | Alarms that began in the primary's or the standby's stall count only once the member could have heard the primary again |
| Ticks up to 100 ms late were mixed, although hardly any member plays one that is 40 ms late. At 65% load, catching up takes twice as long as the backlog, and that counted as an overload | The limit follows the members' reported playout delays |
| A heartbeat from the backlog set the peer's last time back to its arrival, which undid the discount of the thread's own stall | A heartbeat counts from the last poll at the earliest |
| A standby stopped reporting an overload whenever it caught up, and clients then streamed to it again | The report outlasts the overload. Clients send such a standby no frames, also after an alarm |
| The forced sleep of a saturated real-time thread needed 85% of a core's time, so it never applied when the host took half. The control and writer threads starved | Saturation is the lack of sleep alone, and the thread also yields |
| A sick standby took back the rooms that had left it, every second or two (measured on 33 machines) | A backoff by failed tenures and lack of CPU time |

## Results

Simulated: three mixers of 240 seats at 65%, 470 singers, one run each. Distant links have 70 ms each way.

| Fault on all mixers | Longest gap before; after, ms | Concealed during the fault before; after, % | Changes of primary before; after |
|---|---|---|---|
| Pause of 90 ms | 510; 140 | | 0; 0 |
| Pause of 150 ms | 660; 250 | | 0; 0 |
| The same, distant links | 865; 210 | | 0; 0 |
| Pause of 500 ms | 730; 585 | | 0; 0 |
| Pause of 2 s | 2,259; 2,083 | | 0; 0 |
| Half of the time stolen | 585; 290 | 31 to 71; 30 to 46 | 0; 0 |
| The same, distant links | 2,327; 315 | 76 to 92; 30 to 49 | 2; 0 |
| Twice the cost per datagram | 295; 180 | 28; 28 | 0; 0 |
| Four times the cost | 10,510; 1,079 | 100; 72 to 86 | 0; 0 |
| 30% stolen, and staggered pauses of 350 ms | 880; 600 | | 83; 0 |

The backoff alone took the last row's changes from 49 to 0. The other changes of the mix thread were simulated only together.
With five mixers at 60%, a crash, a freeze or a cut from the clients gave the same gaps before and after: 105 to 130 ms, and 185 to 200 on distant links.

**The first version made one case worse.** An overloaded standby never backed up a primary whose heartbeats arrived, and it now counted as overloaded for longer.
With a quarter of every mixer's time stolen, a cut from the clients gave a gap of 520 ms instead of 360. Such a standby now backs up a healthy primary that most members have not heard for 110 ms, which gives 240 ms.
Eleven other combinations of a crash or cut with a stall or theft were better from the start, but on links of 80 ms each way four of six still exceed 300 ms, with up to 500 (954 before).

Measured on real processes: three one-core mixers with about 585 singers on six shared Intel vCPUs, topped up by `slow_cpu` to about full load. Old (dc825b97) and new (3c8ebd14) alternate, three runs each.
The new build has the other changes of those commits too. The third old run of the pauses was invalid, because the load generator was late.

| Fault on all mixers | Figure | Before | After |
|---|---|---|---|
| Pause of 150 ms | Longest gap, ms | 490, 500, 490 | 200, 220, 210 |
| Pause of 500 ms | | 799, 840, 800 | 580, 600, 580 |
| Pause of 2 s | | 2,292, 2,260, 2,310 | 2,084, 2,080, 2,090 |
| Half of the time stolen for 20 s | Longest gap, ms | 5,000, 16,380, 5,200 | 280, 300, 360 |
| | Command p99, ms | 19,190, 17,329, 14,950 | 681, 756, 1,490 |
| | Changes of primary | 1, 0, 2 | 0, 0, 0 |
| | Violations of `seek_position` | 0, 0, 4 | 0, 0, 0 |
| | Concealed over the run, % | 19, 19, 18 | 21, 20, 17 |

In every new run, concealment was normal within a second of the fault's end. Both builds refused all 12 rooms that arrived during the theft, and admitted those that came 4 s after it.
Two old runs and one new run of the theft had 2 to 4 violations of `mix_complete`, which are not traced.
Without the yield, command p99 was 1,160 and 1,161 ms, and 16 to 17% was concealed. So most of the gain in commands is from the forced sleep, and the yield trades some audio for them.

With one mixer of three overloaded for 7 s, and later another one's time halved, the other rooms had at most 0.25% concealed and no rise in lag (three runs). Two runs passed every check, and one failed `timeliness` on the slow mixer itself.

At full size, with three two-core mixers on 32 quiet EPYC vCPUs and no `slow_cpu`, the same faults ran twice on each of dc825b97 and acc67c12 (measured). The first new run had 2,544 singers, and the others about 2,900.

| Figure | Before | After |
|---|---|---|
| Longest gap at the pause of 150 ms | 400, 400 | **310**, 250 |
| The same at 500 ms | 580, 640 | 560, 560 |
| The same at 2 s | 2,170, 2,168 | 2,060, 2,060 |
| The same with half of the time stolen | 980, 1,064 | 180, 260 |
| Changes of primary | 12, 7 | 0, 0 |
| Violations of `mix_complete` | 24, 10 | **634, 770** |

So one gap missed the target by 10 ms, and more frames that had reached a mixer were missing from its mix. Neither is traced. A guess for the second is that mixes now resume while the socket's backlog is still unread, or its newest frames were dropped.

## A backoff that was too wide

The first backoff (66c7a05f) also delayed handovers, by 2, 8 and 32 s. A tester showed that this kept a room on a primary without etcd for 33 s, and silenced a room with a held position for 8 s.
It was wrong in principle too: in the ping-pong, the handover was the good move, back to the healthy mixer. Only takeovers wait now, for at most 6 s.
The first backoff of rejoins also applied to a member without any mixer, who then missed etcd's return by several seconds. The same tester found
[HANG-470](bugs/bug-HANG-470-stalling-standbys-refuse-commands.md).

## Options that were not built

| Option | Why |
|---|---|
| A longer forced sleep, such as 25% | It is wasted when the other threads run elsewhere, and a thread at 80% load that once saturated would stay overloaded. A yield returns at once if nobody waits |
| A longer ownership timeout for every standby | Commands and saves of a really dead primary would wait for it. Only a standby with a reason to doubt itself waits longer |
| Silence whole rooms in an overload, so that the others are perfect | A third of the rooms would have gaps as long as the overload |
| A larger socket buffer | The newest frames are dropped when it is full, which costs a tick or two after a long stall. A longer backlog would cost as much to read |

## What remains

- One mixer whose link queues for up to 200 or 480 ms harms no room of another primary. But most of its own rooms stay, with most of their audio concealed, because clients take the delay for their own congestion. Its saves fall behind for as long as that lasts (simulated).
- A healthy standby still takes a room from a primary that stalls for over 280 ms. That cannot be told from a freeze.
