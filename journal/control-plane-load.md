# The control plane under the peak's churn

`control_plane_benchmark` drives real processes with the API calls of the peak: about 3,400 etcd writes a
second. All figures are measured. Current results are in docs/coordinator.md.

## On one 32-vCPU machine

**etcd's JSON gateway.** The first run collapsed within seconds. HTTP/1.1 needs a connection per concurrent
call, and a timeout closes it, so a slow etcd was also sent a stream of mutual TLS handshakes. The client
now speaks gRPC through nghttp2. Three alternating runs of `4000 10 30` on an otherwise idle machine:

| | JSON gateway (0e7f4c8) | gRPC (3dcfbcc) |
|---|---|---|
| Failed calls | 5,634-11,358 | 11-332 |
| etcd writes a second | 1,492-2,584 | 3,297-3,402 |
| etcd cores, three members | 9.5-10.7 | 5.1-5.8 |

The second column also has the next three changes, and its benchmark pins 4 mixers where the first ran 12
unpinned. The changes were measured one at a time only on a busy machine, once each. There, gRPC with
bounded admission still collapsed, at 1,354 writes a second.

**Changing members because of slowness.** Nodes changed etcd member 1,118 times in 46 s, and each change
aborted writes and restarted watches. A member that still answers is now kept. Together with `GOGC=400` for
etcd, that gave 107 changes and 2,881 writes a second.

**Replaying idle watches.** A profile put 14% of an etcd member in `syncWatchers`, which serves watches that
start in the past. The node and placement mirrors now list their prefix again instead. Not measured alone.

**Unbounded admission.** At most 64 admissions now run per coordinator. At three times the peak's churn the
coordinators refused 1,008 rooms in 30 s, and commands kept a p99 of 189 ms.

**Replies behind the watch.** At 4,500 writes a second admission's median was 102 ms, and a command's 10 ms.
Only admission uses the coordinator's etcd connection, which also carried every room's record. With a second
connection for that watch, and records parsed in an arena, the same interval had 44 ms at 4,150 writes a
second, and the p99 fell from 606 to 167 ms. The first minute's median got worse, from 16-26 to 35-41 ms.
These are single runs with different ramps, the second on a contended host, so the gain is not established.

Both 40,000-room runs still collapsed, and `2000 15` did so on 13 vCPUs. The machine lacked the CPU, and
nothing bounded the commands in flight. More mixers made it worse: 24 used 4.2 cores at half the peak's
churn, and 4 used 3.6 at all of it.

## What the profiles showed

Record size was the main suspect. It is not the cost at the peak, where writes average 1.6 kB and 5.7 MB/s.
With TLS, etcd 3.4 serves gRPC through Go's HTTP/2 server, and over half of a member's time was per call.
Applying writes took 10%.

| Change | Effect, alone unless stated |
|---|---|
| Lease renewals keep their stream | Idle etcd with 30 mixers: 335 to 292 millicores |
| Nodes renew at the same wall time | 292 to 171 millicores: wake-ups cost more than renewals |
| `GOMAXPROCS` of 4 or 2 for etcd | 354 to 345 and 339 millicores. Not kept |
| `--backend-batch-limit=1000` | Copying the write buffer was 69% of etcd's allocations. Not measured alone |
| mimalloc, tcmalloc, jemalloc | Silent mixers: 22%, 24% and 18% less CPU; coordinators 5 to 11% less. Not kept: control work is a small part of a singing mixer, and the nodes' memory bounds are tuned for glibc |
| Stem pages by column | 140-152 to 221-248 MB per coordinator CPU second, in six runs each |

## On separate machines

Each run is single, on different shared hosts, and has several changes. docs/coordinator.md has the machines.

| Run | Mixers | Added | Highest writes/s | In overload |
|---|---|---|---|---|
| A | 35 | Group commit; 256 commands in flight; watch before listing; mimalloc | 11,000 | Coordinators saturate. No failures from 30 s after it |
| B | 300 | Serialized records in the index; admission in one commit; 32 requests per iteration; no mimalloc | 7,600 | 78,000 handovers. No failures from 60 s after the first overload; the run ended 60 s after the second, still shedding |
| C | 300 | Request spacing and failure detection scale with the cluster | 8,800 | 492 handovers. Still shedding when the run ended, 60 s after it |
| D | 42 | Watches outlast stalls; compaction every minute | 14,100 | See below |
| E | 98 | Nothing | 14,100 | No handovers. No failures from 30 s after it |

An overload synchronizes the songs, so the load in the minutes after one is below the peak. A first attempt with 43 mixers on each 8-vCPU machine only measured their wake-ups.

**Group commit needs concurrency within a node.** Each of 300 mixers writes about ten times a second, so in
run B nearly every write was its own revision. etcd sends each revision to each watch separately. Near 5,000
a second the watches fell behind; etcd then scans their backlog every 100 ms while writes wait. Nodes took
those stalls for a lost member and started 12,000 watches in two minutes, and mixers handed their rooms over.
Spacing the requests holds the cluster near 3,000 revisions a second, and raised a command's median at the
peak from about 30 to 94 ms. A relay that batches all mixers' writes would avoid that delay. It was rejected
on paper, because it adds a node to every failover's claim.

**Admission's tail** is unexplained. A call that does not use etcd had a p99 of 28 ms in run C, and one
linearizable read 60 ms. etcd's machines lost a quarter as much time to their hosts as they used. Compacting
the index took 250 ms, or 0.8% of the time, so its period was doubled. That doubles the database, and its
gain is not established.

Run E had an admission p99 of 95 to 216 ms at the peak, a command p99 of 143 to 354 ms, and 5.9 busy etcd cores.
Run D offered four times the peak for 15 minutes. Finished takes fell from 747 to 395 a second, with 136,000 handovers,
and recovery was not observed. It finished 613,000 takes, and etcd's file stayed at 5,286 MB from the 151,000th on.

## Commit relays

The relay was built after all, only for busy clusters and with a direct fallback. These runs also have
[indexers](coordinator.md#indexers). Each is single and on other hosts, so no change is measured alone.

| Run | Mixers | Added | At the peak's churn: transactions/s | Admission p99, ms | Command p99, ms |
|---|---|---|---|---|---|
| F | 48 | Relays; renewals scale with the cluster | 1,060-1,460 | 284-343 | 2,400-2,500 |
| G | 56 | Bounded hedging; more mixer cores | 1,370-1,550 | 195-286 | 2,200-2,300 |
| H | 42 | No relay loop; `GOGC=2000` | 680 | 99.6 | 161 |
| I | 18 | 8,000 rooms; mimalloc | 700 | 109 | 84 |

**Wrong guess:** that run F only lacked mixer CPU. Coordinators used the relaying store too, so relays passed
commits to each other until they timed out. The unit test had given the relay a plain store.

**etcd's collector** marked for about 100 ms every 1.5 s in run G. In run H it took 200 to 280 ms every 22 s. That
costs 3.5 GB a member. H's ramp of 60 s was also far worse than G's of 70 s: 215,000 refusals against 20, and
an admission p99 of 2 s in the following minute. First use of a virtual machine's memory would explain that, but this
was not shown.

**The ceiling did not rise.** Run H reached 11,000 writes a second and run I 680 takes, against 14,100 and 747 in run D.
In H the coordinators, mixers and load generator were all near their CPU limits, and a quarter of the nodes' time was in `malloc` and `free`.

## Retries in an overload

On a machine without enough CPU, mixers used 9 cores for under 10 successful commands a second. Four changes followed
from its profile and the code. None is measured alone, and that machine still collapses: a mixer's control thread has
a lower priority than the processes that it shares cores with.

- Admission halves its concurrency after a timeout. Each timeout had cost several offers and a closed room.
- A sync to a standby times out after 3 s and not 0.5 s. Each timeout resends the whole record.
- A client's fourth and later attempts wait four times as long.
- Shedding continues for a second after the last refusal, although the queue empties.

Run I held 550 to 680 takes a second through the last 13 minutes of its overload, and recovered within 30 s.

## Open

- **An overload still moves rooms:** 92,000 times in run I. The likely cause is that a slow etcd member counts as lost.
- **Bytes matter at the ceiling.** Writing only the events since a periodic snapshot should cut them several
  times, and is the next step towards ten times the peak. It changes every reader of the record.
- Relays have not been run with 300 mixers, where they should gain most.
- An indexer that lists again copies all 500,000 retained events, and not only those that it missed.

## Members that settle

The benchmark's members sent no packets, so once a seal waited for settled singers, every take waited 20 s. Keeping them connected is not possible on one machine:
a primary sends 50 mixes a second to each member that it has heard in the last 10 s. Leaving the room would settle them, but changes the commands.
Each member now opens a session with the primary after a stop, declares, settles and falls silent. A take then finishes 1.0 s after its stop.

The 10 s of silent mixes cost a mix thread 2 ms per settlement (measured once, with 2,221 settlements on a busy machine), which extrapolates to 3 cores at twice the peak.
Between settlements the members are absent, so no room skips its maintenance rounds, and the control thread's cost per room is overstated.
