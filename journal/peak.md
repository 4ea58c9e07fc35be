# Towards the peak on separate machines

Every figure is measured, in one run, on the kind of machines in docs/peak.md. Up to "One command on every host", the workload is `peak-tenth.toml`, with separate load machines. No limit, seed or fault schedule
was changed between the runs of one size, but the last run's slow disks began 27 s late. Machines changed along with the fixes, and each run had other hosts,
so no fix is measured alone.

| Run | Build | Late generator frames | Lag p99 | Concealed | Longest gap | Changes of primary without a fault | `mix_complete` violations | `timeliness` windows failed |
|---|---|---|---|---|---|---|---|---|
| 1/50, second | | 0.4% | 158 ms | 1.01% | 200 ms | 110 | 0.06%, without taps | Nearly all, without taps |
| 1/10, second | | 2.1% | 206 ms | 1.16% | 750 ms | 6,320 | 0.16%, without taps | Nearly all, without taps |
| 1/50, third | c1a3547 with taps | 2.4% | 160 ms | 0.98% | 330 ms | 255 | 0 | 55 of 318 |
| 1/50, fourth | 1f5adb8 | 0.087% | 168 ms | 0.94% | 140 ms | 156 | 7 | 114 of 318 |
| 1/10, third | 500b089 | 0.17% | 260 ms | 1.24% | 3,250 ms | 1,193 | 44 | 571 of 1,590 |
| 1/50, fifth | 8a504ba | 0.007% | 149 ms | 0.89% | 125 ms | 152 | 0 | 106 of 318 |
| 1/10, fourth | 8a504ba | 0.031% | 158 ms | 1.0006% | 670 ms | 394 | 6 | 682 of 1,590 |
| 1/50, sixth | 2a10cea, 32881c8, 5ab6f95 | 0.014% | 146 ms | 0.81% | 120 ms | 144 | 0 | 15 of 318 |
| 1/10, fifth, 56 of 60 shards | 297c4aa | 0.048% | 152 ms | 0.87% | 165 ms | 175 | 0 | 52 of 1,590 |

Over 0.1% of late generator frames make a run invalid.

## 1,200 singers: the control thread starves

Three one-core mixers had 390 singers each: 27 to 33 us per singer-frame in the mix thread, and 5 to 6 in
the control thread. The final stops, 107 per mixer within 160 ms, starved the control thread. Its timeouts
looked like lost etcd and stores, so it handed its rooms to peers, which starved in turn: 1,000 handovers
in 14 s. The seat limit of 800 was also far too high. With a second core and 640 seats there were 3.
Handovers are now damped (5910f41).

**Wrong guess:** that idle-priority busy loops would cut wake-up delays by keeping the vCPUs running. They
brought regular stalls of 7 to 14 ms, apparently the host's CPU quota. Late generator frames rose from 1% to 12%.

## 1/50, first run: 8 mixers of 520 seats

Only `alignment` and `monotonic` passed. Besides the network, there were three causes.

- **One load machine's host failed** at 145 s: 4 of its 8 vCPUs were stolen, and echoes took up to 6 s. Its
  rooms changed primary about once a second each, and piled up to 667 members on a thread. Alarms that
  takeovers do not end now back off (8ad9871). Its takes were not sealed in time, so 6.9 million saved frames
  went unread; all its rooms closed once mixers were started again. The other three shards read back every frame.
- **Slow disks made live stores absent.** A store counts as alive when a sync completes, and that sync waited
  behind the queued appends. Four of five stores were declared absent in turn. Nothing was saved for about
  20 s after the disks recovered, while 5 GB were copied. A stall that most stores share no longer counts
  (cd7038d). In the second run no store was absent, and the backlog cleared in about 10 s.
- **Mixers had too little slack** for hosts that stole up to 0.8 of a core. The second run has 12 of 320 seats.

Merging also accepted a shard on which `add-faults` had not finished, and left its rooms out of two checks.
It now refuses.

## 1/10, first run: etcd never recovers

Mixers had 3 vCPUs, and 20 load machines had 790 singers each. Only `alignment` and `monotonic` passed;
16.8% of deliveries were concealed.

After the etcd leader's crash, commands stopped for good. etcd went through 35 terms in five minutes, with
all cores busy and 11.5 GB of memory, and stayed so after most clients had ended. Mixing and saving went on,
but takes could not be sealed, so 239 of 252 million saved frames went unread. The load was retries. Each
room with a failed write reread its record at once, each etcd call repeated every 50 ms, and each pending
command was resent every 50 ms and read etcd every 400 ms. Mixers rejected over 80,000 commands a second,
against a normal load of 100. The simulator cannot show this, because its etcd has no CPU limit.

| Option | Outcome |
|---|---|
| Backoff per room | Not built: the load still grows with the rooms, and recovery waits for the backoff |
| A fixed limit on a node's calls | Not built: one low enough for an outage would throttle a failover under slow commits |
| A window that halves on each failure and grows on each answer | Kept, with slower resends and bounded reads in the coordinator |

In the second run, on etcd machines of the same size, there was one election, 116 commands were rejected
in its 5 s, and etcd stayed under 630 MB. That run also had a tenth of the takeovers or fewer around the
crash, so its trigger was milder. Both runs had etcd logging at info level, which adds to an overload.

## What the machines do without the system

A probe exchanged 400-byte datagrams among groups of 4-vCPU machines. The figures are for the median machine.

| Peers | Packets a second, each way | Round trips over 5 ms above their path's best | p99 of that excess |
|---|---|---|---|
| 4 | 20,000 | 1.4% | 5 ms |
| 4 | 60,000 | 11% | 14 ms |
| 14 | 28,000 | 17% | 14 ms |
| 14 | 54,000 | 51% | 29 ms |
| 29 | 16,000 | 12% | 13 ms |
| 29 | 28,000 | 32% | 18 ms |
| 59 | 1,000 | 0.4% | 4 ms |
| 59 | 16,000 | 17% | 16 ms |

- The delay grows with both the rate and the peers, so no shape avoids it at 1/10. Fewer, busier machines are worse.
- The host's CPU quota also pays for networking. One vCPU at 5,000 packets a second, or two at 20,000, stall for
  up to 26 and 14 ms, as often as every 100 ms. A machine needs about two vCPUs beyond its programs'.
- Nearly idle, 6 of 60 machines stalled a real-time thread for over 5 ms within 9 s. One stall of 15 ms fails a
  `timeliness` window, so 60 mixers cannot pass it for four minutes on these hosts.

## Judging at the mixer

`timeliness` and `mix_complete` are defined at the mixer, with margins of 5 and 2 ms, but were observed at the
clients, behind that network.

| Option | Outcome |
|---|---|
| The mixer's counters, or the send time in its packets | Not built: the system would judge itself, and a delay after the stamp would go unseen |
| Subtract the echo probe's delay | Not built: it is not the delay of the same packet |
| A packet tap on each mixer's machine | Kept (5c1544f). It took 0.5 to 0.7% of a core |

Session ids repeat between mixers, so the tap names a packet by eight encrypted bytes. On the same history, the
third 1/50 run had 86,271 `mix_complete` violations and 318 failed windows without taps, and 0 and 55 with them.

## Third and fourth 1/50 runs, third 1/10 run

- **Slow disks saved nothing, and moved rooms.** Once a store's oldest write was 5 s old, it refused all writes.
  When its queue had drained, the mixers refilled it at seven times the live rate. Primaries learned of each refusal
  before their standbys did, and about 90 rooms moved. A window now restarts small after a timeout, and a primary
  waits 1 s before it reports lost stores (6d2765b). A mixer's failed attempts fell from about 7,500 to 1,750, and
  two rooms moved. The first 5 s of writes still fill the queue, so little is saved during the fault.
- **A mix thread stayed demoted.** A thread that hardly sleeps gives up its real-time policy. A host stall
  triggered that at 45% load. The thread then waited for its core 60% of the time, so it still did not sleep, for
  seconds, and 46% of one window's mixes were late. Demotion now needs 85% CPU time too (1db32ef).
- **One load machine's host spoiled the 1/10 run.** It stalled 1,381 times for over 5 ms, against a median under 5,
  lost 951,118 transmissions, and had 78% of all late generator frames. Its rooms were 2.5% of the total, enough to
  set the lag p99. Stalls in the first 35 s predicted the later ones, so later runs probe every machine first and
  give the worst to the stores.
- **Every shard played its takes from the same sequence of coordinators,** because they shared a seed. A few
  used 1.6 cores and 1 GB while the rest idled.

**Wrong guess,** again: a busy loop on the mix thread's core, this time with enough quota. On idle machines it cut
stalls over 2 ms from 425 to 54. Under load, 36% of the windows failed with it, and 17% and 36% without.

## Fifth 1/50 run, fourth 1/10 run

Choosing machines by a probe avoided a host as bad as that one, but did not reduce the failed `timeliness` windows.
Mix threads spent 3 periods of 100 ms demoted, against 230 in the third 1/10 run, whose busy loop also competed with them.
The stores' cost was 6.9 us a frame at 1/50 and 7.8 at 1/10, against 5.7 and 10.8 in the second runs. The 1/10 run was not
clean, so no larger one was tried, and it was not repeated.

That run left three problems.

- **A slow mixer was worse than a dead one.** One machine stalled nine times in 0.4 s. Its mix thread was never
  silent, but fell behind, and its 84 takeovers came 0.2 to 0.5 s after the first stall. Such a mixer is now
  replaced (4383f65). No later run had a takeover outside an injected fault, so none tested this.
- **A room's first seconds concealed 3%.** See [deadline.md](deadline.md#a-links-first-seconds).
- **One frame reached a tap 2.4 ms before its deadline and missed the mix.** Its socket had dropped nothing, and the mix
  thread reads the socket at most 0.5 ms before it mixes. The host was stealing a third of that machine's time.

## Sixth 1/50 run: three experiments

**The missed frame.** This build logged each datagram whose kernel timestamp, which the tap also uses, preceded a
read that had emptied the socket. Of 42 million, 201 did so by over 0.5 ms, and one by 5.6 ms. The three machines with the
most stalls had 166 of them. So the kernel can hold a stamped datagram for longer than the check's margin, presumably
when the tunnel's vCPU stalls. That is the likely cause of the one miss, and nothing that a mixer can prevent.

**The busy loop, paired.** Each mixer ran it in every other 10 s window. The earlier comparisons had been between runs on different hosts.

| About 140 windows each | Stalls over 2 ms | Over 5 ms | Late mixes | Failed windows |
|---|---|---|---|---|
| Without | 715 | 36 | 3,112 | 10 |
| With | 411 | 27 | 2,501 | 4 |

Short stalls fell on all twelve machines. The other differences could be chance.

**Larger machines.** Six mixers with 8 vCPUs had 7 stalls over 5 ms and 2 failed windows. Six with 5 vCPUs had 58 and 13,
though one machine had 42 of those stalls. The next run used 8 vCPUs and the busy loop.

## Fifth 1/10 run

Each load machine had 275 singers instead of 390. The slowest echo fell from 404 to 127 ms, and lost transmissions
from 40,514 to 738. Stalls over 5 ms on the mix cores fell from 1,402 to 221. Separately from that, early
mixing (fedf9c0) shows in the share of windows that fail at a given longest stall: from 27% to 2% at 2 to 5 ms, and
from 81% to 29% above.

- **The launch gave the shards 20 s to prepare,** which had been enough on five vCPUs. On four, four shards were up to
  0.6 s late and exited. That makes the run invalid, and there was no budget to repeat it.
- **Discarding the spare machines delayed the fault schedule's slow disks** from 155 to 182 s. The rack was
  therefore lost while all disks were slow, and every frame was still saved.
- **One load machine set the lag p99 again.** It stalled 356 times for over 5 ms, against about 5 for the median machine, and had 1.8%
  of the clients. The pooled p99 went from 153 ms at 74 s to 198 ms at 78 s, and was back by 92 s. The wipe at 80 s
  fell inside that period and failed `store_isolation`.
- **The probe before a run predicts little.** In the fourth run, its rank correlation with the later stalls of the machines that it kept
  was 0.11 for mixers and 0.27 for load machines. It finds only hosts that are already overloaded.

### The last two runs with separate load machines

The tenth was invalid, because 4 of its 60 shards missed the start.

| | 1/50 | 1/10 |
|---|---|---|
| Rooms admitted; refused at capacity | 811; 149 | 4,141; 339 |
| Frames captured, all saved and read back | 36,295,720 | 186,607,190 |
| Takes finished, a tenth of them played back; failed playbacks | 1,737; 0 | 8,524; 0 |
| Largest alignment error | 0.27 ms | 0.28 ms |
| Longest gap: busiest mixer killed; mixer frozen; rack lost | 105; 100; 120 ms | 165; 120; 145 ms |
| Changes of primary without a fault, rebalancing included | 144 | 175 |
| Lag p50; p99 (limit 170) | 107; 146 ms | 110; 152 ms |
| Concealed share (limit 1%) | 0.81% | 0.87% |
| Worst 1% of rooms: mean lag p99; mean concealed share | 159 ms; 2.1% | 222 ms; 2.2% |
| Command p99; admission p99 | 136; 49 ms | 157; 76 ms |
| Frames that the load generator sent late (limit 0.1%) | 0.014% | 0.048% |
| `timeliness`: windows that failed; mixes over 5 ms late | **15 of 318**; 0.016% | **52 of 1,590**; 0.012% |
| `store_isolation` | Passed | **Lag p99 rose from 156 to 208 ms at the store's wipe** |
| `admission` | **Failed,** only because a full cluster failed another check | **Failed,** likewise |
| The other thirteen checks | Passed | No violation |

That rise in lag began 2 to 4 s before the wipe, while one load machine's echoes were up to 127 ms slow. All ten of the
rooms with the highest lag ran on that machine.

## One command on every host

The runs above lost shards to a fixed start time, delayed a fault that was injected by hand, and paid the tunnels for every packet.

| Option for running a room's clients beside its primary | Outcome |
|---|---|
| Let a request name its mixer | Not built: it would bypass the placement that is being measured |
| Every shard lists all rooms and takes its own | Not built: 200 shards would each read 40,000 rooms |
| Barriers and handovers through etcd | Not built: its leader is killed during the run |
| The creator sends the room's id to the shard on the primary's host | Kept. The same links carry the barriers, so clocks need not agree |

A shell script would have had to repeat the fault mechanisms and the CPU accounting, so each host runs its part of the harness's own
process cluster instead. In six network namespaces, `peak.toml` with 55 rooms and all six faults passed every check that it exercised (one run).

### Three runs of `peak.toml`

They took 92 core-hours. The whole was estimated at 330, and 550 GB of disk. docs/peak.md has the figures of the first two.

| Run | Build | Taps | Valid | Frames saved | Failed |
|---|---|---|---|---|---|
| 1/50 | 11499d9 | No | Yes | All | `mix_complete`, `timeliness` |
| 1/5 | 01d28ec, with more readers | No | Yes | All | Those, `failover_gap`, `command_order`, `admission` |
| 1/10, 15,398 singers, etcd on 8 vCPUs, 23 coordinators | 12d25c8 | Yes | **No** | All but 99 of 127,354,036 | Those, `alignment`, `seek_position`, `saved_durable`, `exactly_once`, `all_saved` |

The second was meant to be 1/10: its counts were doubled by mistake.

- **Late mixes rise with each fault,** as rooms move onto the tunnels. Of the windows that failed and that host stalls do not cover, none at
  1/50 and 35 of 419 at 1/5 began before the first fault. Each host now taps the packets between machines. That passed in network
  namespaces, but has not produced a valid run on machines.
- **The workload's end overloads etcd.** `rack-1` includes `etcd-1`, so two members remain when all rooms stop within a moment. At 1/5, calls timed out,
  closes were rejected as rate-limited, and the last take finished after 20 s.
- **At 1/10 that lasted for minutes.** The host of one remaining member lost 1 to 2 cores to steal time, and both logged over 5,000 slow
  requests. Seals timed out and were retried. There were 102 violations of `all_saved`, and 170,510 acknowledged frames are in takes that
  the harness never read. The disks were not examined, so those frames are neither known to be lost nor to be intact.
- **Rooms that were never closed made that run invalid.** They still sent mixes at 423 s, after other hosts had stopped their taps, so 16 of 20 shards could not
  merge them. The taps should stop only once every shard has stopped its clients.
- **One shard had all of that run's `alignment` and `seek_position` violations.** The rack took all three mixers of its host, so its 770 clients moved
  onto its tunnel at once, and its load generator was up to 637 ms late. The mixes of the one room examined had shrunk to 32 bytes. We guess that
  the markers do not survive that bitrate.
- **Reading back takes longer than the run:** 125, 250 and 160 s. Five times the readers did not raise a coordinator above about 35 MB/s. The cause is unknown.

## Open

- **Alarms can congest a shared link.** An alarmed client streams to three mixers. In the first 1/10 run, four
  load machines' tunnels queued for tens of seconds and lost a fifth or more of the echoes, and 50 million
  frames were never acknowledged. Halving the singers per load machine avoided it; the clients have no remedy.
- **`timeliness` needs hosts that do not stall.** Early mixing absorbs 4 ms more, and these hosts stall for up to 24 ms.
- **A pooled p99 depends on the worst load machine** while each has over 1% of the clients. Over 100 would be needed at 1/10.

## Mixers with two cores

**Question, written before the runs.** One machine holds about 8,000 singers, with one etcd client pool per mixer and no network between the nodes. Do more singers than that
reach the stores, through a mixer crash, a slow store and a lost rack, while all mixers share one etcd? Does the final stop of all rooms still overload an etcd that lacks a member?
The first size is a fifteenth of the peak, on 20 machines beside etcd's three. A fifth follows only once that has passed the checks of order, alignment, saving and admission.

| Run | Build | Machines | Steal time of the worst, cores | Frames saved | Failed |
|---|---|---|---|---|---|
| 1/15 | dea5c342 | 6 vCPUs, as they came | 3.5 | All 78,712,869 | All timing checks, `command_order`, `seek_position`, `all_saved` (late), `admission` (bitrate) |
| 1/15 | c6e7d94d | 8 vCPUs, the best 23 of 31 | 2.5 | All 78,745,105 | `mix_complete`, `timeliness`, `failover_gap` |
| 1/5 | c6e7d94d | 8 vCPUs, the best 63 of 87 | 2.4 | All 239,303,641 | The same three |

The build and the machines changed together between the first two, so neither gain is measured alone. The three took 129 core-hours.

- **The first run measured its machines.** On nine of them, over 20% of the pings took more than 20 ms, and one took 1.4 s. The one machine with almost no steal time passed every check.
  On the worst, saves took up to 132 s. Its `seek_position` violations that were reported are mixes of an old segment by a starved mixer whose rooms were being taken over.
- **Choosing machines** by their steal time under 15 s of synthetic load removed the worst, but not all: one that had 0.006 cores stolen in the probe lost 1.2 in the run.
- **A relayed mix made five shards invalid.** It names the primary, but leaves a standby's machine, which is not tapped if it is the client's own. Only first copies are now looked up.
- **Reading back** is limited by each coordinator's one thread. With a coordinator on every machine it took 41 s instead of 147.

**Next question.** The fifth passed the checks of order, alignment, saving and admission. Do 7.5 million frames a second reach the stores while 200 mixers share one etcd? That needs the whole peak, once.

### The whole peak

It failed, and took 490 core-hours; docs/peak.md has the figures. **The question is not answered:** only 90,280 singers were admitted, who sent about 4.5 million frames a second.

- **Choosing machines did not scale.** The 203rd best of 250 lost a core in the probe, against 0.2 for the 63rd of 87. So many guests probably load their own hosts. The probe showed this before the run, which should have been called off then.
- **The first launch never became ready,** which cost about 70 core-hours. The harness waits until all mixers admit rooms in one poll of each coordinator in a row, and at the last poll one idle mixer called its control thread overloaded.
  The second launch used an uncommitted change: 95% of the mixers, and 95% of the capacity, in a few polls.
- **Admission refused 40% of the rooms,** from 11 s on, with an eighth of the seats taken. Commands timed out at the same time. Rooms arrived at about 700 a second, and etcd's machines used 4 to 6 of 8 cores, tunnels and a coordinator included.
  Nodes logged over 3,000 changes of their etcd member and about 1,500 lease renewals that timed out, and etcd 48,000 replies to closed connections. Whether those reconnections sustain the overload is not tested.
- **Stores were declared absent 41 times,** against one wipe and one kill.
- **All unsaved and unread frames are of one shard.** Its load generator fell 2.8 s behind, which ends a shard without reading its takes. The disks were not examined. On the other 194, every frame was saved and read back.
- **One mix frame failed `alignment`,** at two listeners: a seat's marker was not found. The history was not kept (CHECK-14).
- **`seek_position` failed 99,103 times.** The reported examples are mixes of an old segment, and announcements after their tick. None is a wrong capture or playout, but only three of each shard were read.
