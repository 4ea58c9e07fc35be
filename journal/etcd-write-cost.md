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
