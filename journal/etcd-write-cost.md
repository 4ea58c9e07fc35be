# What a write costs etcd

Figures are measured with etcd 3.4.23 and summed over its three members, unless labelled otherwise.

## Problem

A song cost etcd 33 puts and 37 kB: a record and an event key for each command, and later a condition and a deletion to merge that key. The plan was to write only
what changed, because each command rewrites a record of about 2 kB.

## Profile

`perf` of etcd, with names from the binary's `.gopclntab`, under `control_plane_benchmark DIR 8000 0.1:40 3:50`:

| Work | Share |
|---|---|
| Applying transactions | 38% |
| Of that, conditions; puts | 15%; 11% |
| Looking up keys in the index, for those and for deletions | 15% |
| Copying memory, in all | 6% |

**Wrong guess, for the second time** ([control-plane-cost.md](control-plane-cost.md)): that bytes are the cost. A key operation costs about the same whatever its value.
A command made six: two conditions (its record and the incarnation), two puts, and the merge's condition and deletion. Three watchers also received three events each.

## Options

| Option | Key operations per command | Outcome |
|---|---|---|
| Events since a snapshot, under a small head key | 6 or more, with fewer bytes | Not built. It changes every reader and the rewrite of positions, and leaves the cost above |
| The incarnation's condition once per batch | 5 | Part of the next |
| The relay merges transactions, and their events share a key | Little over 2 | Built: `CommitMerger` |
| The same, with the separate transactions as the failure branch | Little over 2 | Not built: it doubles each request and Raft entry, to save one commit after a rare conflict |

The merger must lie above the encryption, because it joins values. The batcher below it would add a second linger, so merged transactions are marked `has_lingered`.
A merged segment is an ordinary one whose batches have ids, so the stored format is unchanged. Seals' three writes are merged like any others.

## Result

One run each of the command above, on ten cores that builds shared, so the latencies are not compared:

| | Puts per take | kB per take | etcd cores | Coordinator cores |
|---|---|---|---|---|
| Before | 33.1 | 36.7 | 1.05 | 0.86 |
| Before, with mimalloc preloaded | 33.3 | 36.8 | 0.90 | 0.60 |
| Merged, and `glibc.malloc.tcache_count=2048` | 19.6 | 35.0 | 0.74 | 0.66 |

The allocator does not affect etcd, so the second row shows a noise of 15%. The count of puts is exact; the gain in CPU is between 18 and 30%. Neither allocator setting was kept.

**A feedback.** While etcd is slow, a new room is offered to a second mixer, and one offer conflicts. Each conflict stopped the merging for 500 ms, so an overload had a third more
puts with fewer commands. Transactions with a leased key are now never merged.

**A rolling upgrade.** Found by reading: an earlier indexer gives every batch of a new key the same id, keeps the first, and writes that back when it merges segments. Upgraded coordinators become the relays while
the earlier ones are still the indexers. A relay now merges only if every registered coordinator reports protocol revision 1. The batches also have their own field, so an earlier indexer that registers later answers `conflict` and keeps the key.

## Open

- **Bytes decide the memory.** At twice the peak etcd takes 18.5 MB/s, and its file grew to 4.0 GB in ten minutes. Writing less would help there, and not with the CPU.
- The simulated nodes use neither the relay nor the batcher, so the merger runs only in its own tests and in real processes. In the ten-minute run, the feed had each of 227,002 takes' stop and finish once and in order.

## Batching and the choice of a member in 0.2.0

### Batching

etcd's cost is mostly per request and per key, so nodes batch their writes and coordinators their reads. That delays a call by about 20 ms, or up to 100 ms in a large cluster.

One mixer writes too rarely to fill a batch. From about 100 writes a second in the cluster, mixers and stores therefore
send their conditional writes through one of up to four coordinators, the **commit relays**. If a relay
fails a write or is silent for 300 ms, the node repeats it directly; a timeout of etcd itself does not count. A write's conditions let only one copy commit.

A relay merges up to 59 writes of different keys into one transaction, with all their conditions and one key for all their events. Commands and seals thus share transactions.
If a condition fails, nothing is written, and each write commits separately, as do those of the next 500 ms. The creation and deletion of a room are never merged.

### Losing a member

A node uses one member at a time: the leader, in a cluster of up to 32 nodes. When a call fails or takes 150 ms, the node probes the members with a linearizable read,
and moves to the first that answers, which has a quorum. Reads and watches are repeated there, but a write that was already sent ends with an unknown outcome.
After 2.5 s without an answer, a node of a large cluster probes less often, down to once a second.
A mixer counts etcd as lost after 650 ms of silence. Above 75 nodes these timeouts grow, up to 600 ms and 2 s.
A room whose write is unanswered counts it as lost after 1.1 s at most, and moves to a standby whose renewals are on time.

If etcd answers, but nothing quickly for 750 ms, requests are waiting in its queue. A node then adds twice the last latency to its timeouts and probe intervals. Above 400 ms it also reduces its calls in flight, down to one read and one write.
The first quick answer ends that.

Each node renews a 4 s lease every 250 to 700 ms, so an idle node notices too. It also reads every 5 s, because a leader whose log has stalled still renews leases. So that retries do not overload a recovering etcd, each unanswered call halves
the calls that a node may have in flight. Others wait for up to 1 s and then fail unsent; lease renewals never wait.
