# Where a store keeps its chunks

## Problem

A mixer may spend about 12 us on a frame. The initial figure for RocksDB with blob files was 4.1 us
over three replicas, before the network, and two bytes written for each one saved. The goal is 2 us in
all: 500,000 frames a second per store core.

All figures are measured on an AMD EPYC VM whose other cores were saturated (load average 22 to 65).
One binary varied by a factor of 1.7 within an hour, so compare only within a table.

## RocksDB blob files against a segment log

`store_disk_benchmark DIR 40 1200` is one replica without the network, four-minute takes, three
alternating runs. It includes building the chunks. The RocksDB variant is commit e4725e5: blob files, no
compression, blob keys repeated in a small column family for scans, group commit every 10 ms.

| Per frame | RocksDB blob files | Segment log with a RocksDB index (kept) |
|---|---|---|
| Append, CPU us | 1.20, 1.45, 1.53 | 0.41, 0.48, 0.46 |
| Bytes written, with the flush at restart | 342 | 171 |
| Seal, CPU us | 0.23, 0.26, 0.20 | 0.12, 0.15, 0.12 |
| Read, CPU us | 0.39, 0.42, 0.34 | 0.10, 0.14, 0.10 |
| Restart, s in all | 1.15, 1.29, 1.04 | 0.12, 0.16, 0.12 |
| Delete half of the takes, CPU us per stored frame | 0.21, 0.24, 0.23 | 0.68, 0.89, 0.79 |
| Disk use before and after that deletion, MB | 331, 405 | 324, 185 |

Deletion is the log's weak side. RocksDB's figure is low because it had freed nothing: blob garbage
collection was off. The log's column also has the index tuning below, which the other lacks. Untuned,
the log cost 1.14 us against 2.10 (one run). Spacing RocksDB's commits by 10 ms gained little: 2.19 to
2.10.

The comparison was due because the stores used over a tenth of server CPU: with the log they still had 15% at
a tenth of the peak, and blob files would add about 2.8 us a frame over three replicas (calculated). Both
variants implement `ChunkStore`. The index tuning was never applied to the blob files. It saved the log
0.35 us, which would leave them at twice its cost (extrapolated), and it cannot remove their second write of
every byte. Fault tests added since that commit have run only on the log.

## Tuning the log

The wrong guess was that with blobs gone, the index would be negligible. RocksDB and its key comparisons
were 40% of the profile, nearly all of it skip-list searches. Append CPU us, 1,000 takes, two runs, each
row on top of the one before:

| Change | us |
|---|---|
| Segment log | 0.96, 0.84 |
| Memtable Bloom filter, an insert hint per take, unrolled integer encoding (not measured apart) | 0.74, 0.87 |
| Cache of take states in the write thread | 0.63, 0.64 |
| Commit every 25 ms instead of 10 | 0.60, 0.50 |

With the network, `store_benchmark DIR load 1500`, three alternating runs, before and after:

| Change | Figure | Before | After |
|---|---|---|---|
| One `send` per message instead of per TLS record | Writer | 2.06, 2.15, 2.30 | 1.75, 1.73, 1.60 |
| | Three stores | 3.22, 3.31, 3.42 | 2.88, 2.45, 2.96 |
| A cursor instead of a search per chunk | Seal | 1.46, 1.48, 1.47 | 1.29, 1.34, 1.34 |
| Requests of 96 kB instead of 1 MB | Writer | 1.40, 1.61, 1.54 | 1.34, 1.31, 1.51 |
| | Three stores | 2.36, 2.95, 2.30 | 2.71, 2.68, 3.11 |
| Instead, higher glibc trim and mmap thresholds (not kept) | Writer | 1.40, 1.61, 1.54 | 1.23, 1.31, 1.32 |

Smaller requests may cost the stores what they save the writer. They are kept because the writer shares
a core with mixing. The allocator settings did a little better, but apply to the whole mixer process,
and their effect on its memory cap was not measured.

## What was left

[A later entry](take-store-cost.md) continues from here.

The stores end at 2.4 to 3.1 us for appends, so the goal is missed. A profile before the last three
changes had 38% of their time in the kernel, 20% in RocksDB, 17% in libc, mostly copies, and 11% in
OpenSSL. Receiving, decrypting and writing 170 bytes once is an estimated 0.25 us per replica, a factor
of three to four below the result. The writer was 42% kernel and 14% encryption, both paid three times,
and misses its aim of 1 us. Not tried: `O_DIRECT`, which would send every seal to the device; one index
entry per block; sending to one replica that forwards, which would let a slow store delay saves.

## Freeing space

Compaction was rejected by arithmetic. At 100 MB/s a four-minute take is spread over 24 GB of segments,
all of which erasing one user would rewrite. A punched hole zeroes the bytes at once. It frees only whole
blocks, so each hole is widened over neighbouring zeros, and a segment without data is deleted. No
reference counts are needed. Deleting a random half of 1,000 interleaved takes went from 811 to 537 MB.
Erasure took 35 s for 400 MB, which is slower than a busy store writes. Retention relies on adjacent
extents merging into one hole as erasure falls behind; that steady state is not measured.

Holes alone freed only 68% of the deleted bytes, because a 6.7 kB chunk shares both end blocks with other takes.

| Option | Outcome |
|---|---|
| Pad each chunk to 4 KiB | Wastes 2 KiB of every chunk to save that of each deleted one (calculated) |
| A reverse index with one entry per blob | Doubles the index writes of every append |
| Count the waste per segment, and scan the index for the live blobs of segments above 5% (replaced below) | Costs appends nothing. The same deletion: 404 MB remained after 265 s on a busy disk |

The scan is in key order, so a moved take becomes contiguous. A blob moves only if its extent is unchanged,
which keeps a concurrent erasure from being undone. The first version ended at 424 to 437 MB: its pass began
before the erasure had reached every segment.

## Keeping up with the appends

A store receives 15 MB/s at a tenth of the peak. The scrubber read 10 MB/s, so a pass never ended, and
erasure was no faster.

| Option for the scrubber | Outcome |
|---|---|
| Raise the rate | 40 MB/s in take order is 6,000 random reads a second, which also evict open takes from the page cache (calculated) |
| A header before each blob | Zeroed or truncated data looks like a deleted blob |
| A reverse index with one record per commit (kept) | 34 bytes per chunk. A blob that fails its checksum is looked up, which tells damage from deletion. 0.08 to 0.10 us per frame and replica |

The reverse index had been rejected above on the wrong assumption that it needs an entry per blob.

This file system discards each punched hole synchronously. Erasing a random half of one 64 MB file, in a script, one run each:

| Method | Cached, s | Not cached, s |
|---|---|---|
| Punch each of 2,493 holes | 0.34 | 0.69 |
| Punch whole blocks, overwrite their edges | 0.44 | 1.03 |
| Overwrite with zeros, after one large read if not cached | 0.05 | 0.14 |

Overwriting frees nothing, and compaction follows anyway, so such a segment now goes straight to compaction. The
larger cost was elsewhere: the old compactor moved blobs in key order, and each moved blob was then punched out alone.
It now empties one segment through the reverse index, and a segment without live blobs is one hole.

`store_disk_benchmark DIR 1000 120`. The first two rows alternated; times include 2 s of waiting for the end.

| Version | Delete half: s | CPU us per stored frame | Write p99, ms | Delete the rest: write p99, ms |
|---|---|---|---|---|
| Before | 139, 245, 150 | 5.2, 4.8, 4.8 | 79, 75, 81 | 1,605, 1,371, 1,550 |
| Reverse index | 28, 32, 27 | 2.5, 2.6, 2.5 | 158, 115, 138 | 1,176, 1,836, 970 |
| Holes punched 1 MiB at a time | 24, 34, 29 | 2.4, 2.2, 2.0 | 96, 135, 152 | 1,314, 2,014, 1,095 |
| Flat lookup tables | 27, 28, 36 | 1.9, 1.9, 1.6 | 134, 99, 118 | 448, 580, 1,179 |
| 1,200 chunks deleted per commit instead of 30,000 | 29, 21, 25 | 1.8, 1.8, 1.7 | 101, 78, 110 | 97, 67, 75 |

**Wrong guess:** that the stalls of over a second were discards of whole segments. They were the index work of
the deletions, on the write thread. Retention now deletes one take per commit instead of 32, and the benchmark
does likewise. A former replica still removes up to 32 takes at once. In the third run of the third row, the disk
usage stood still for 2 s, so the benchmark stopped early with 465 and 409 MB left.
