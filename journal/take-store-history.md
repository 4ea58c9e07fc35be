# A store's cost must not follow its history

Figures are measured with `store_history_benchmark`, one run each, on two vCPUs of a 32-vCPU Xeon VM with a load average of 60 to 110.
The three stores, etcd and the writer shared those two. Each store holds every take. A small take has three chunks and two singers, and a user has ten takes.

## Problem

At 3f11dee7 an erasure rewrote 400 MB of index per million takes, retention read every state, and a rebuild of 300,000 takes had not ended after 9 minutes.
Restarts had been fixed by [digests](take-store-quorum-without-exceptions.md#digests).

## Result

| Per store | 100,000 takes | 10 million | Ratio |
|---|---|---|---|
| Data directory | 73 MB | 6.9 GB | |
| Ready after a power loss, s | 0.18 to 0.21 | 0.18 to 0.31 | 1.0 to 1.5 |
| Verified, s | 1.66 to 1.68 | 1.66 to 1.79 | 1.0 |
| Idle, with the scrubber running, cores | 0.021 | 0.022, 0.023 | 1.1 |
| One user's list, p50 in ms | 2.3 | 3.7, 4.0 | 1.6, 1.8 |
| Erasure call, ms | 16, 86 | 45 to 99 | It waits for commits |
| Its purge of the index, MB written | 77 | 182, 201 | **2.4, 2.6** |
| The same, CPU s | 0.7 | 2.7, 2.9 | **4** |

**The purge misses the aim of a factor of 2.** It is now bounded by the number of the index's levels, and was about 4 GB (extrapolated).

## Purging an erased user from the index

The hash of a user id is in the keys of the user index, and in the earlier values of each take's state.

| Option | Outcome |
|---|---|
| Compact the whole range (before) | Still used when it is fewer bytes than the selective purge, as in a small store or under the archive's steady moves |
| Compact each key's range down through the levels | Each step merges 11 tables, so about 44 MB per take with tables of 2 MB (calculated) |
| Replace hashes with tokens whose mapping is overwritten in place | Needs reference counts, a second kind of file and a migration. Not built |
| Rewrite a table within its level, with a filter that drops superseded values (chosen for states) | One table per take. A filter cannot drop a tombstone, so the user index still takes one compaction of the second kind |

Only the tables from `t` to `v` are cut at 2 MB, so 10 million takes need 1,200 files. A request names two bytes of the hash, because its own tombstone stays.

**Wrong guess:** that the tables which cover a state without having it were the cost. Probing them first changed 182 MB to 201. A trace of the files shows 80 MB for
merging level 0 into the base level, which any flush causes sooner or later, 20 MB for the ten states, and 90 MB for the user index, with the compactions that
it set off. Writing level 0 to a new level above the base would save the first part, but RocksDB 7.8 then keeps that level.

**Bug:** the first selective purge left the hash of a user whose two bytes no key of the last level shared, which is most new users of a store with few. `CompactRange` stops at the
deepest level that has a key in the range, and keeps a tombstone while a deeper table spans it. A background compaction can also move keys below that level (RocksDB's issue 7983).
The range now extends to a key of the last level.

## Periodic work

- Retention reads the archive's queues, which list every readable take by the time of its end, whether or not there is an archive.
  It deleted one take per commit, 20 a second however small. Takes now share a commit up to 1,200 blobs: 1,000 small ones go within 3 s, where 802 were left before (simulated).
- The scrubber's rate was in bytes, so tiny chunks cost 60,000 lookups and checksums a second (calculated). A blob now counts as at least 2 kB.
- A poll of a work queue steps over the queue's tombstones, and a rebuild leaves one per take. A table with over 8,192 is now compacted. Applying that to level 0 too
  cost a rebuild 16% more CPU. RocksDB's own collector would also count the tombstones of archived chunks, and rewrite the whole blob index at each flush.

## Rebuilding

A repair made three commits of 50 ms per take, 32 takes at a time: 213 takes a second (calculated). Now one request returns many takes, or part of a large one, and
one commit stores them. Anything unusual, such as an erasure meanwhile, a corrupt chunk or a lost one, leaves the take to the old path.

| Version | 100,000 small takes, a second | 2 GB in takes of 8 MB, MB/s |
|---|---|---|
| 4 requests of up to 12 MB | 5,500, 5,200 | 223, 249 |
| 16 requests of up to 3 MB, and the scrubber skips marked takes | 5,800 | 225, 165, 195, 178 |
| A batch's take count rises only gradually (kept) | Not run | 274, 241 |

The times include about 2 s until the restarted store copies. After that the last version wrote 350 MB/s, while a plain writer with syncs got 450 to 490 MB/s from the shared
disk, and up to 1,130 at other times. The second version ended with a tail at 60 MB/s, because one batch had claimed many large takes. Save latency p99 was 429 to 434 ms before the last version's
rebuilds, and 465 to 479 during them. With small takes it was 406 to 448 and 445 to 450.

A million small takes took 247, 244 and 250 s, or **4,000 a second, which misses the aim of 5,000.** The two vCPUs were the limit: the store used 258 us per take, of which 47% was its write
thread, 21% compactions and 14% read jobs, nearly all in RocksDB's searches. With a core of its own, that thread would allow about 8,000 a second (extrapolated). **Wrong guess:** that the
block cache of 256 kB was too small. The third run had 1 MB. Not tried: one search for a take's blobs instead of three (12%).

`rocksdb::WriteBatchWithIndex` took a third of the time of writing a small take. An ordered map in an arena searches once per write instead of twice, commits only each key's
last value, and inserts in key order. With insert hints only for blobs, that took a take from 127 to 70 us.

## Dropping archived takes

With an archive every chunk is deleted, roughly in the order of its segment. Erasing each at once punches holes around chunks that follow minutes later, or moves them.
A moved take now only marks its segments, and a segment is erased once its mark is 30 s old. `store_disk_benchmark DIR 1000 120 move`, one replica:

| Version | All takes move within 5 s, us per frame | Within 50 s |
|---|---|---|
| Erase at once | 0.55 | 1.71 |
| Mark the segment (kept) | 0.44 | 0.63 |

The price: the bytes of a take that is deleted just after its move stay that much longer.

## Repair and deletion in detail in 0.2.0

A new or emptied store copies whole takes in batches, 16 requests at a time. Requests grow while one and its commit take under 200 ms, and shrink otherwise,
so a rebuild runs at the speed of the disks and the network without queueing in front of saves. Other takes are repaired one by one, at 100 MB/s. `repair_mb_per_s` limits both.

The scrubber verifies every checksum, and that each finished take has its chunks. It reads at `scrub_mb_per_s`, plus twice the rate of appends unless the disk is slow,
and resumes after a restart. At 15 MB/s of appends, a pass over 4 TB takes 28 hours (calculated).

### Deletion

Takes are kept until deleted, on the stores or in the [archive](../docs/archive.md). With `retention_days`, a take is deleted once two stores agree that it
has expired. Its age counts from its first seal, by the later clock of two stores, so one wrong clock or setting deletes nothing. An index by that time lists the expired takes. Each commit of a store deletes up to 1,200 chunks, or one larger take: at most 20 four-minute takes a second, which is 160 MB/s with four singers, or about 1,000 small ones (calculated). A deleted take leaves a permanent
tombstone, which keeps old disks from bringing it back.

Erasing a user rewrites the chunks and every revision's manifest of each finished take without that member, and
later additions by that member are refused. Removed bytes are zeroed on disk in the background. The store also rewrites the
tables of its index that had the hash of the user id, once the disk has space for a copy of those plus 256 MiB.

A hash of each member's user id is saved with their first chunk, so listing and erasure also find a take
that was open when etcd was lost.
An erasure is reported as incomplete while the user has frames in an open take, or while a store
keeps a [`damaged-*` directory](../docs/runbooks/store-disk-damaged.md).

Zeroing frees the whole 4 KiB blocks of a deleted take, about two thirds of its bytes. Compaction frees the rest: it
rewrites each full segment file of which over 5% is wasted, while the disk has at least 128 MiB free. A file
of which a quarter awaits zeroing is rewritten at once instead. The chunks of a take that has moved to the archive are zeroed once their file has had no such move for 30 s,
or at once below 2 GiB of free space. Most files are then deleted whole.
