# Bursts and overloads of the control plane

All figures are measured with `control_plane_benchmark`. Unless stated, the cluster ran on ten cores of a machine with a load average of 50 to 75, and each figure is from one run.
Goodput is successful commands, joins and creations a second.

## The mixers: consent timeouts

A standby must consent to a position within 60 ms. In a burst, its control thread has hundreds of commands of its own to start, so consents time out. Each timeout costs probes and
another commit, which lengthens the queue. A counter in one mixer showed 1,386 rewrites for 3,165 writes in 5 s, 1,365 of them for a missing consent.

`WritePacer` starts four writes per event-loop iteration, so replies and consents overtake the burst. A write gets its position only after that wait. With `6000 --mixers 4 --mixer-cores 3 0.1:20 5:5 30:25`:

| | Rewrites per write in the overload | Commands a second in its last 5 s |
|---|---|---|
| Unpaced | 0.17 | 2,316 |
| Paced | 0.10 | 3,062 |

That is a small gain for one run, because the mix threads took half of those three cores: after each settlement, they mix 10 s for a member who has gone. A fixed limit on writes in flight was rejected on paper: with slow commits it would cap
the rate of a mixer that has CPU time to spare.

## The coordinators

The load is `3000 --mixers 5 --mixer-cores 4 0.1:10 3:15:visit=220 3:25:visit=1200 3:20`: singing rooms, and 5.5 times as many new rooms as the cluster can serve, each of which tries three times.
The generator shares the coordinators' cores. Each row adds to the previous one.

| Change | Goodput in the overload, of the best before it | Failed commands of singing rooms |
|---|---|---|
| New rooms are refused after 200 ms of queueing, not 2.5 s; 100 key reads a second for them (with `visit=170` and `1000`, and 5 mixer cores) | 58% | 428; no recovery in 20 s |
| 6 requests per iteration, not 32; a client moves to the next coordinator after 429 (with `visit=200`) | 77% | 358 |
| Shedding is judged by class | 72% | 0 |
| A limit on the rate of new rooms after a backlog (ae49f21e, removed in 82e6f255) | 71% | 0 |
| Without that limit; creations are [not merged](etcd-write-cost.md); refusal after 350 ms; more generator threads. Three runs | 102, 97 and 84%; 79, 80 and 70% in the worst 5 s | 0 |

The commit relay is a coordinator too. While it served 32 requests per iteration, every commit of the cluster waited for about six such iterations, and clients stayed with the coordinator that refused them.

**Wrong guess:** that too many admitted rooms wasted the capacity, hence the rate limit. The waste was unmerged commits.

**Open.** In the last three runs, no call failed from 10 s after the overload in two, and 4 creations did in one. Latency was normal from 10 s in one run and from 15 s in two, because the admitted rooms' joins are a backlog.
When the singing rooms themselves send several times the capacity (speedups of 30 to 60), goodput fell by half or more. That was measured only before the coordinators' changes.

## Full size

On 32 idle vCPUs, with 40,000 rooms and 17 mixers.

| Build and cluster | Result |
|---|---|
| Before these changes; 3 coordinators, 3 stores, on disk | Opening 670 rooms a second saturated the coordinators, and most creations were refused |
| Merged commits; 6 coordinators, 3 stores, on disk | 400 rooms a second opened with a p99 of about 60 ms. Twice the peak collapsed within 20 s: the stores used over a core each and finished under 200 takes a second, of 380 |
| All changes, with refusal after 200 ms; 6 coordinators, 6 stores, on tmpfs | Twice the peak held for 10 minutes: see [the manual](../docs/scale.md) |

In the last run the p99 of commands between songs rose from 190 to 300 ms, and was 423 ms in the last 30 s. etcd's file grew meanwhile from 1.3 to 4.0 GB, and each member collected garbage every 4 to 6 s at its limit of 4 GiB.
Which of them causes the rise was not established. 109 creations were refused by the new rule in short stalls, so its delay became 350 ms.

A take without audio costs each replica about 4.6 ms of CPU, a fifth of it in the seek of `vacate_key`.

A first run of the faults at this size was invalid: the generator had one thread, which was saturated, so its settlements failed.

A second one ended at its start, because `visit=2000` raised the benchmark's `thread_seat_limit` above 20,000.

**A collapse that remains.** On ten cores, `40000 --mixers 17 --mixer-cores 5 --coordinators 5 --stores 4 0.1:150 1:20` filled the mixers' cores, and goodput fell to under 200 a second for as long as it ran, although the
coordinators shed the rest. It was not profiled. From the code, the likely cause is that a control thread that is 100 ms late wakes every quiet room for a second of rounds, and so stays late. In a smaller overload, rounds were a fifth of that thread's time.
The next step is to keep a stall's effect on health per mixer, and not per room.

## Faults

[The manual](../docs/scale.md) has two runs with 40,000 rooms, at 4a6f7788. In both, a crash of etcd's leader and a burst of stops miss their goals. Neither was profiled.
The vCPUs waited for their host for 67 s in the first run and 109 s in the second, beside 5,673 and 3,620 s of CPU time. The second run's phases are shorter, so a fault has more weight in its p99.

The second run's stops, in intervals of 10 s:

| From, s | Successful commands during a song, a second | Their p99, ms | Failed attempts of all commands | Mixers' cores, of 15 | Coordinators' | etcd's |
|---|---|---|---|---|---|---|
| 0 | 1,122 | 5,001 | 8,403 | 12.9 | 3.1 | 4.0 |
| 10 | 1,004 | 3,402 | 34,367 | 13.8 | 3.2 | 4.7 |
| 20 | 669 | 2,055 | 71 | 11.3 | 2.7 | 5.0 |

The mixers' CPU time is the likely limit, as it was in the earlier runs below. Those had 10,000 rooms and five mixers, on ten cores of a busy machine.

| Case | Result |
|---|---|
| The peak's rate with an etcd member down, 40 s | Command p99 159 ms, admission p99 60 ms, no failure |
| etcd's leader crashes at that rate | With five coordinators, no command failed, the slowest took 2.1 s, and 6 creations were refused. With three, 417 commands between songs and joins, and 548 creations, got 429 or 503 |
| All rooms stop within 10 s, with a member down | With five cores for the mixers, p99 0.52 s, no failure, and every take finished 14 s after the first stop. With four, p99 3.8 s and 5,831 refused attempts |
| All rooms start within 10 s, with a member down | Served in about 15 s. Attempts have a p99 of 0.8 s, but 1.5% of the commands get 429 |

## The queues in detail in 0.2.0

| Limit | Beyond it |
|---|---|
| 6 requests start per event-loop iteration | They queue, so that etcd's and the mixers' replies are still read |
| 256 commands and joins in flight | They queue |
| 64 admissions in flight; each timeout halves that, down to 4, and each success adds one | They queue, and are refused without a write after 500 ms, unless their idempotency key has a room |

The first two queues serve by class, and a full one drops a request of a lower class first. They hold a request for up to 2.5 s, which covers a burst or an etcd election.
Once requests of a class or of earlier ones have queued for that long, that class gets 429 after 100 ms, before its client would try another coordinator.
`cuckoo_coordinator_overloaded` is then 1, and an indexer's status has a `refusal_reason`.

New rooms are refused already while either queue has been non-empty for 350 ms. A coordinator then reads the idempotency keys of 100 such requests a second, and answers the others with 429.

| Order | In the first queue | In the second |
|---|---|---|
| 1 | All other requests | All other commands, and the rejoins of running apps |
| 2 | Tickets and joins | First joins, `set_song` and `set_ready` |
| 3 | New rooms | |

A mixer starts four writes of room records per event-loop iteration, those of rooms with a take in progress first. So a burst waits before its commands have positions, and does not delay
the standbys' consent. Seals come last. While a command has waited 250 ms at a mixer, that mixer runs four seals at a time, and the others wait there for up to 10 s.
