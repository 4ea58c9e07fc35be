# The room work of a mixer's control thread

Figures are measured on three shared cores of a 32-core VM at load averages of 25 to 130, unless labelled otherwise. The cost of frames is in
[control-thread.md](control-thread.md).

## Problem

Malloc and free took 36 to 44% of the thread under load. A command copied the room's whole record five times and serialized it three times.
A room without connected members ran a round every 250 ms on three mixers, and the control plane collapsed at 22,400 of them, because admission counted only seats.

## Results

CPU time of three mixers' control threads in ms per second, alternating. "All" has every change below.

| Load | Before | Arenas alone | All |
|---|---|---|---|
| 600 idle rooms: `control_plane_benchmark DIR 600 0.1:12 0.01:18 --mixers 3` | 129, 139, 132 | Not run | 39, 37, 34 |
| About 140 commands a second: `250 0.1:6 10:21` | 339, 319, 275 | 241, 274, 238 | 197, and three runs without meaning |
| The second after a crash on `reference`, above the second before it: 390 singers, about 35 takeovers | 72, 77, 52 | Not run | 42, 26, 48 |

The idle figures include the mixers' fixed cost, which was not measured apart. In the three discarded runs, other jobs starved etcd, and half the commands were served; the
old version fared no better at that load. The slowest commands of the crash runs took 1,168, 116 and 212 ms before, and 117, 661 and 330 ms after: that is the host's noise, and all six runs missed `timeliness`.
**A takeover is 1.7 times cheaper, and not several times.** Its profile is now flat: a quarter is malloc, for futures, requests and views.

Each change alone, in millions of instructions with callees (callgrind of a simulated `reference` with 81 rooms and a crash), or in allocations (simulated):

| Change | Counted | Before | After |
|---|---|---|---|
| Each version of a record lies in its own arena, and is serialized once for all standbys | `commit_and_announce` | 221 | 160 |
| Rooms with absent members, or none, skip rounds too, for up to 10 s | Allocations per idle room and second | 191 | 14 |
| The review of standbys compares ids, and copies no endpoint | `update_placement` | 141 | 41 |
| | `run_maintenance`, which includes that | 207 | 106 |
| Link reports are built in an arena | `send_link_shares` | 56 | 32 |
| Polls read counters instead of visiting all rooms | `get_load`, with only 81 rooms | 99 | 97 |

With arenas alone, 24 regression workloads gave the same histories, byte for byte.

**The floor** (calculated). A command needs one serialization of the record for etcd, and about six calls: its own, the commit, two syncs and up to two consents.
One arena copy for the draft, a second serialization and a parse on each standby remain above that. An idle room still has an entry in a check of its mix thread every 250 ms.

## Overload

| Change | Evidence |
|---|---|
| A mixer refuses rooms while its control thread uses over 80% of a core, or over 10% with timers 40 ms late | Tests only. The thresholds are not measured |
| The coordinators' queues serve by class | Simulated at five times the capacity: all 20,000 requests of the first class are served, against 3,841 |
| Seals wait at the mixer while a command is overdue | Tests only. [HANG-22](bugs/bug-HANG-22-stop-wave-on-starved-etcd.md) is unchanged: 48.9 s in the simulator, because probes sustain that overload |

Delay alone would refuse rooms whenever the host is busy, and CPU time alone misses a thread that shares its core, so admission uses both.
Real overload runs of both versions got under one core for the whole cluster, and show nothing.

## Not built

| Option | Why not |
|---|---|
| Sending only new events to standbys, which apply them in place | A whole record also repairs any difference between the copies. It would save the parse, which is half of a standby's work for a sync |
| Two records on the primary, to each of which every event is applied | Doubles the memory, and an erasure changes earlier events |
| A fixed limit on concurrent seals | Seals that wait for a hung store would hold up those of other stores |
| Deferring the replacement of standbys behind commands | It would lengthen the time with one standby |

## Wrong guesses

- That records dominated. In the benchmark, rounds that decided nothing did; in singing rooms, the review of standbys was two thirds of a round.
- The first comparisons showed no gain, because the benchmark started the build directory's `cuckoo` whichever copy of it ran. It now starts the one beside it.

## The split of RoomController

`RoomController` had about 50 data members. Each group of them is now a class in `src/mixer/room` or `src/mixer/failover`, which reads the common `HostedRoom`, and the controller only wires them and runs the rounds.
`RoomLog` gave its queue, its positions, its etcd key and its consents to four classes. All 131 regression workloads gave the same simulated histories before and after, byte for byte.
