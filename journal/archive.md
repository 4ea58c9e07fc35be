# Moving takes to object storage

## Problem

At the peak the replicas fill at 13.5 TB an hour, and nothing moved a take off them or backed it up. The archive deletes the
only copies of users' recordings, so the aim was the smallest set of rules that is safe. [docs/archive.md](../docs/archive.md) has the result.

## Options

Only the chosen one was built. The others were rejected on paper, for these reasons.

**How a take leaves the stores**

| Option | For | Against |
|---|---|---|
| Drop the chunks, and let a seal fetch them back for a late upload | One seal path, and no freeze | The bucket must reproduce every chunk exactly, or an old disk's chunk and a rebuilt one with the same key lose frames. It needs a second mechanism to drop the rest, and cannot serve an upload in a restored cluster |
| Freeze by a flag, check a quorum, then drop | No etcd write | A seal in flight can publish revision N + 1 after the archive has taken N as the last. Undoing a freeze is unsafe with two archivers |
| **Freeze in a seal's fence, and let that seal decide a final manifest** | Reuses the seal's consensus, also across a loss of etcd | One more seal per take |

**What stays on the stores.** A marker that is a tombstone with one more flag. Repair, scrubbing, hand-off and the digests already treat a tombstone
correctly. Forgetting the marker would make the index flat, but an old disk could then bring back an open take, which the stores would seal
as another revision 1. That needs a rule of its own, and was added later: see [archive-old-disks.md](archive-old-disks.md).

**Late uploads.** An incomplete take stays on the stores until uploads have ended, so they never wait for the bucket. A complete take can still
get one, and so can any take of a restored cluster. The coordinator then writes the next revision with `If-None-Match: *`, using the seal's own hashing and completeness code.

**Erasure.** One manifest per revision would need a rewrite at each erasure, and a delayed rewrite for one user could bring back another's name. With one document per member, an erasure only deletes. It costs
one PUT and one GET per singer.

**Stems.** A file per revision and stem would have a size without a bound: 230 MB for eight hours. Parts of five minutes, named by their hash, bound it, and revisions share the parts that are equal.

## Wrong guesses

Reasoning found each of these before a test ran.

- If the archiver reads a take and then writes it with its index entries, an erasure in between finds no entry and reports success. `READS_BEFORE_INDEXING` in the model shows it.
- If the marker has no erased members, like a tombstone, a move that read the state before an erasure undoes it (`MOVE_FORGETS_ERASURE`).
- A revision made in the bucket first announced itself through the stores' revision key in etcd. The stores finish such keys with a seal, which in a restored cluster would create an empty take that hides the archived one.
- A replica that has missed the seal has a fast path for appends that does not read the state, so it ignored the freeze.

A review found four more, each shown by a test in `tests/archive`:

- Three old disks brought back a removal until the archiver next visited the take. Listing the bucket for every read would make all reads depend on it, so only a restart since the take's end triggers that.
- The marker dropped a chunk that only a replica outside the final quorum had. Waiting for all three replicas would stop moves while one is down, and would miss former replicas. The marker now lists the archived chunks, at about 400 bytes for four minutes (extrapolated).
- Until its first check, a coordinator listed a user's takes from any bucket.
- After a loss of etcd, the cluster adopted an empty bucket although takes had moved.

## Evidence

Spin finds no error in three configurations of about 300,000 states each, and finds all nine planted faults. The model treats the stores as one register.

Ten rules were removed from the code, one at a time. The first tests noticed seven. The random test noticed only the three that protect an upload during a move, and so
does not replace the scripted ones. Three tests were added for the rest.

Before that review, the random test passed 7,100 seeds (simulated); the last 1,200 ran after the rule for lost chunks was added. Its outages advance the coordinators' clocks by a day. One scripted outage ran a full day of virtual time.

## Cost

Measured once each with `tests/load/measure_archive.py`: one coordinator, three stores, etcd and MinIO on three vCPUs and a tmpfs, on a 32-vCPU machine with a load average of 80.
Every take has four singers. The CPU times include the nodes' idle work.

| | Without audio (1,500 takes) | 4 minutes (24 takes) |
|---|---|---|
| Copy; verify and move, takes a second | 114; 81 | 7.8; 7.6 |
| Coordinator CPU, ms per take | 4.8; 4.8 | 63; 71 |
| Stores' CPU, all three | 3.0; 12.1 | 55; 47 |
| etcd's CPU | 0.2; 0.8 | 2.9; 3.3 |
| Bytes in the bucket | 2,861 | 7,758,618, for 7,680,000 of packets |
| Requests (simulated) | 10 PUT, 10 GET, 3 LIST | 14 PUT, 14 GET, 3 LIST |

With audio, that was 5.0 us per frame, which is 23% of the 21.9 us that a singer's frame costs without it; the goal is 10%. [archive-cost.md](archive-cost.md) has the later work.
