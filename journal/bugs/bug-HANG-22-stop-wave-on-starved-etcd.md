# HANG-22: takes finish late when many rooms stop on a starved etcd (partly fixed)

**Found by.** A run at a tenth of the peak, and an independent tester, overload, who reproduced it on one machine.

**Symptom.** 4,000 rooms stop while etcd lacks a member and its leader runs for 10 ms in every 310. Of their takes, 116 and 222 in two
runs were unreadable 30 s after their stop, and most stops waited for the fault's end. Every frame was read back afterwards. The harness
had given up earlier, and reported such frames as lost.

**Cause.** etcd executes requests whose clients have timed out. Once its queue exceeds 150 ms, every node probes all members every
150 ms, changes member, and aborts and repeats its writes. Probes were about two thirds of the slow reads, and sustain the overload without
any room. Nothing bounds the rooms that write at once, and a stop whose commit is late needs another.

**Fix.** Only the harness is fixed: it waits for late takes, reads them, and fails the run only for their delay.

**A change that was undone.** In 3c25be9, after two slow probes in a row, a node waited 1.5 s before it probed, probed once a second, and gave calls
their full timeout. It helped in the simulator:

| Simulated: rooms, and etcd's time per request for 60 s | Slowest take before | After |
|---|---|---|
| 149, 6 ms | 59 s | 21 s |
| 96, 7 ms | 59 s | 17 s |
| 96, 10 ms | Not run | 58 s |

On a busy host, the real script had 45 and 461 late takes with it, and 116, 222 and 493 without it, so no gain was shown there. It also broke C2.
After three stalls of 0.6 s of an idle leader, nodes counted etcd as overloaded. When an independent tester then cut them from that member, the slowest
command took 2.4 to 3.0 s in five of six cuts, against at most 1.3 s before (`tests/repro/history/etcd_member_cut_after_stalls.py`). The regression seed
6429 failed `command_order` too.

**A prototype that resets at every quick answer.** A node counted etcd as overloaded once all its answers for 1 s, lease renewals included, had taken over 300 ms, until one was quicker or
none came for 5 s. It then behaved as in 3c25be9. In one simulated run each, of 50 s:

| Rooms, and etcd's time per request | Slowest take before | After | With probes that wait 2 s |
|---|---|---|---|
| 150, 4 ms | 49 s | 10 s | 9 s |
| 150, 6 ms | 49 s | 49 s | 26 s |
| 97, 12 ms | 49 s | 49 s | 49 s |

It was not merged. The first version had the same simulated gain and none on real processes, and no idle host was available to run the real script. The real leader's bursts probably answer some renewals quickly.

**Failed attempts.** On the real script, one run each:

| Change | Late takes |
|---|---|
| At most 16 rooms of a mixer begin a stop at once | 55, and the stops took 15 s longer |
| Thresholds of 1.5 s for probes and 3 s for the loss of etcd, at all times | 363 |
| Both | 36 |

The last finished 447 takes during the fault instead of 43, but gives up fast failover from etcd and still misses the limit. With that
change's first version and 800 rooms, 32 takes were late, against 62.

The single runs above are within the spread of the unchanged code.

**Prototypes of the etcd client.** One run each of the real script, at load averages of 36 to 96, with every change always on, which bounds what a detector of overload could gain:

| Change | Puts per 10 s, from 10 to 50 s | Late takes |
|---|---|---|
| None | 618 to 1,355 | 217; 1,304 in another run |
| A batch stays open while the window is full; a window of 8; no early timeout; probes only after 3 s | 1,282 to 3,473 | 475 |
| The same with a window of 4, and writes that wait 12 s | 2,257 to 6,682 | 382 |
| Open batches, and reads in two transactions of 64 at a time | 579 to 1,420 | 35 |
| Those reads with the second row's changes and a window of 4 | 610 to 1,891 | 118 |

The wrong guess was that the number of requests is the cause. With a tenth of the single reads, lease renewals still timed out. The wave needs about 40,000 puts, and
the best run committed 27,000 in the fault's minute. In the two runs with few late takes, etcd committed little at first, so probably fewer stops were acknowledged. None was merged.
In every run, the last stop was acknowledged within 14 s of the fault's end, and every frame was read back.

**Tests.** `PlantedBug.LateSealFailsAllSavedAndItsFramesAreStillRead` covers the harness. The two `SlowExpectedFailureTest.Hang22*` tests are expected
failures, and `tests/repro/overload/stop_wave_collapses_on_starved_etcd.py` fails.

**A failure on loaded cores.** `etcd_member_cut_after_stalls.py` failed twice on cores that it shared with builds, once with commands of up to 3.7 s and a 503 in the control. On four idle cores, the same build
passed three of three runs, with at most 0.37 s in their nine cuts. So the load is the likely cause, and the script is unchanged.

## Timeouts that follow etcd's queue

The prototype above was built in another form. If no request is answered quickly for 750 ms, a node adds twice the last latency to its threshold, timeouts and probe interval, and its windows shrink down to one call. The first probe of a search
waits 5 s, so that a long queue can be measured at all. Any quick answer ends the mode. [Merged commits](../etcd-write-cost.md) reduce the puts too, but only in real processes.

| Case | Before | After |
|---|---|---|
| Simulated, 4 ms per request: the slowest take | 49 s | 13 s. `WaveOfStopsOnASlowEtcd` is no longer an expected failure |
| Simulated, 12 ms per request | 49 s | 49 s. `WaveOfStopsOnAStarvedEtcd` still is |
| Real, one run each: stops that were acknowledged during the fault's 60 s, of 4,000 | About 320 | About 2,200 |
| Takes that finished during it | 5 | 480 |

The real case is `control_plane_benchmark DIR 4000 --mixers 4 0.1:20 1:10:kill-etcd-follower 1:60:stop=4000 1:20`, with the leader stopped for 300 ms of every 310. Its two changes were not measured apart.
With a member down and a healthy leader, 10,000 rooms stop in time if the mixers have the CPU time ([the manual](../../docs/scale.md)).

**Without the coordinators' reads.** A coordinator no longer reads the record of a command that is pending at a reachable primary ([retry-budgets.md](../retry-budgets.md)). With that, the slowest take of
`WaveOfStopsOnAStarvedEtcd` needed 28.5 s of the 30 (simulated, one seed), and the bug was taken for fixed. That was chance: a few commits later it needed 39 s. The test is an expected failure again, and tries up to four seeds.

**A mistake.** An election's slow probe started the mode too, which delayed the abort of lost writes: seed 21 had a command p99 of 1.4 s. The probe that follows an election now keeps its usual delay, and ends the mode.

## Seals behind commands

Seals, finishes and deletions now [wait at their mixers](../waves.md) while commits take over 200 ms. The simulated etcd of 83 requests a second is still too slow: the last take finishes after 40 s, against 49, and that gain came with the simulator's batching.
Its background writes are not the cause. In the 5 s after the stops, etcd got 217 reads of coordinators for slow commands and 159 probes, against 83 writes. The queue reached 2.8 s, every lease renewal failed, and 64 rooms changed their primary.

| Tried, one simulated run each | Slowest take |
|---|---|
| A coordinator reads a slow command's record only if the primary does not answer its polls | 27 s |
| It also reads after a failed attempt | 40 s |

The difference is within the spread of such runs. Coordinators now skip that read while their attempt is pending at a reachable primary. A mixer also reads a room's record again after a write that was never sent, and reads cannot be batched.
