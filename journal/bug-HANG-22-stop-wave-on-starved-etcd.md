# HANG-22: takes finish late when many rooms stop on a starved etcd (partly fixed)

**Found by.** A run at a tenth of the peak, and an independent tester, overload, who reproduced it on one machine.

**Symptom.** 4,000 rooms stop while etcd lacks a member and its leader runs for 10 ms in every 310. Of their takes, 116 and 222 in two
runs were unreadable 30 s after their stop, and most stops waited for the fault's end. Every frame was read back afterwards. The harness
had given up earlier, and reported such frames as lost.

**Cause.** etcd executes requests whose clients have timed out. Once its queue exceeds 150 ms, every node probes all members every
150 ms, changes member, and aborts and repeats its writes. Probes were about two thirds of the slow reads, and sustain the overload without
any room. Nothing bounds the rooms that write at once, and a stop whose commit is late needs another.

**Fix.** After two slow probes in a row, a node waits 1.5 s before it probes, probes once a second, and gives calls their full timeout.
The harness waits for late takes, reads them, and fails the run only for their delay.

| Simulated: rooms, and etcd's time per request for 60 s | Slowest take before | After |
|---|---|---|
| 149, 6 ms | 59 s | 21 s |
| 96, 7 ms | 59 s | 17 s |
| 96, 10 ms | Not run | 58 s |

**Cost.** While etcd counts as overloaded, a node needs up to 2.5 s to leave a dead member.

**Failed attempts.** On the real script, one run each:

| Change | Late takes |
|---|---|
| At most 16 rooms of a mixer begin a stop at once | 55, and the stops took 15 s longer |
| Thresholds of 1.5 s for probes and 3 s for the loss of etcd, at all times | 363 |
| Both | 36 |

The last finished 447 takes during the fault instead of 43, but gives up fast failover from etcd and still misses the limit. With the
fix's first version and 800 rooms, 32 takes were late, against 62.

**Tests.** `SlowEtcdOverloadTest.ProbesDoNotSustainTheOverloadOfAWaveOfStops`,
`MemberSelectorTest.SmallClusterProbesRarelyOnlyWhileEtcdAnswersSlowly` and `PlantedBug.LateSealFailsAllSavedAndItsFramesAreStillRead`.

**What remains.** `SlowExpectedFailureTest.Hang22WaveOfStopsOnAStarvedEtcd` is an expected failure, and
`tests/repro/overload/stop_wave_collapses_on_starved_etcd.py` fails. On a busy host, it had 45 and 461 late takes with the fix, and 116, 222 and 493
without it. So the gain is shown only in the simulator, and the single runs above are within that spread.
