# HANG-23: overloads of the control plane (partly fixed)

**Found by.** Earlier benchmark runs ([control-plane-load.md](../control-plane-load.md)). A later study of an overloaded
etcd, whose code was not merged, named the two causes below.

**How it showed.** The control plane was overloaded by 40,000 rooms in 60 s, collapsed on a machine short of CPU, and
moved rooms 92,000 times in a long overload.

**Cause.** Two reactions to a slow etcd added to its load. A node with a slow call probed all three members every 150
ms, for as long as that lasted and even while its own member answered: 17,000 reads a second for 850 nodes
(extrapolated). And one timeout of etcd at a commit relay made a node write directly, unbatched, for 5 s.

**Fix.** A node probes the other members only while its own is silent. After 2.5 s, which covers an election, it waits 5
ms per node between rounds, from 150 ms to 1 s. Only a failure of the relay itself makes a node bypass it.

**Cost.** After a long outage of etcd, a node of a large cluster can take 1 s longer to leave a dead member.

**Tests.** Both `MemberSelectorTest` cases, and `CommitRelayTest.TimeoutOfEtcdIsNoFailureOfTheRelay`.

**What remains.** The original runs need more machines and were not repeated, so the gain is not measured. One run of
`control_plane_benchmark DIR 2000 2:10 2:10 60:60 2:20 2:20` on four shared cores did not collapse, and logged no
takeover. In the overload, 35,424 commands failed, a creation took up to 4.1 s and a take up to 38 s. From 20 to 40 s
after it, 1 command failed, but 122 creations were still refused. The ceiling itself is unchanged.

Probes also sustained an overload in a small cluster. [HANG-22](bug-HANG-22-stop-wave-on-starved-etcd.md) has the failed attempt at that, and the expected
failures.

## Each case on one machine

The seeds, the shared link and the simulated overload of mixers ran on 1791ec25, and the others on cdfd882c. Real runs are single, on a host with a load average of 60 to 120, which made the harness's runs invalid.

| Case | Run | Result |
|---|---|---|
| Runs that timed out | 400 `--store-outages` seeds from 31000001 | All ended, and none failed. They took 40 CPU minutes, which may explain the timeouts. The AF_XDP run was not repeated |
| Saves fall behind | `reference` with three mixers, real | Save p99 5.0 s. All 2,833,737 frames were saved, and every take finished within 7 s |
| All mixers overloaded | `slow_cpu` for 20 s: simulated at `cpu_load` 2, real at 5 | 61 to 84% and 100% concealed, and under 1% from 2 s after the fault. Every frame was saved |
| The same | Simulated at 5 | Recovered only after 26 s. The likely cause is that the simulated thread has no limit on its receive queue |
| Alarms on a shared link | Eight singers share 900 to 1,400 kbit/s and stall for 2 s, simulated | Audio was back within 5 s with a queue of 100 kB, and within 9 s with 4 MB. Every frame was saved, the last after 77 s on the slowest link. Tunnels were not tried |
| Control plane | `2000 1:20 1:20 60:60`, then speedup 1 | 41,195 commands failed in the overload, and takes took up to 47 s. No command failed from 40 s after it |
| The same | `2000 2:10 2:10 60:60`, then speedup 2, on four contended cores | Calls were shed before the overload too. 100 s after it, 71% of commands still failed, so a machine that short of CPU still collapses |

## Later

[control-plane-overload.md](../control-plane-overload.md) has the overloads that no longer collapse, and the one that does: mixers that are short of CPU time.

The known issues list that as [MISS-13](bug-MISS-13-starved-control-thread.md). Its test shows the late commands; the collapse needs 40,000 rooms, and only the benchmark shows it.

## Mixers that lack CPU time

Slow consents rewrote commands without end, and a late control thread woke every quiet room. [waves.md](../waves.md) has the fixes and their figures.
The tests are `SlowControlTest.CommandsNeedFewWrites`, `IdleRoomTest.StallsOfTheControlThreadWakeNoRoom`, `IdleRoomTest.RoundsHaveALimitedRateHoweverManyRoomsAreDue` and `StopWaveTest`. Each fails without its fix.
With half their CPU time, mixers served 4 to 21 of 285 commands a second, and now serve 165 to 238. The run with 40,000 rooms on five cores was not repeated.
