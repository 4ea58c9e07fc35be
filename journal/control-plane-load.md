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

## Open

- **A long overload decays.** Run D offered four times the peak's churn, just above its ceiling, for 15
  minutes. Finished takes fell from 747 to 395 a second, and to 155 under a further load. Watches fell
  behind, and there were 136,000 handovers: with 55 nodes, failure detection is not yet slowed. It should
  scale with the write rate, not the node count. Recovery from that state was not observed.
- **Bytes matter at the ceiling.** In run D each coordinator received 27 MB/s of records. Writing only the
  events since a periodic snapshot should cut that several times, and is the next step towards ten times the
  peak. It changes every reader of the record.
- A coordinator that lists again copies all 500,000 retained events, and not only those that it missed.
