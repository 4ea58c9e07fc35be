# A store's CPU and memory

Figures are measured unless labelled otherwise, on a 32-core AMD EPYC VM with a load average of 15 to 80.
Compare only within a table.

## Cost grew with the cluster

On separate machines, a frame cost the stores 5.7 us with 12 mixers and 5 stores, and 10.8 us with 60 and 25.
The guess was that requests shrink towards one chunk. Reading found two more causes.

| Cause | Fix |
|---|---|
| Every store merged every peer's finished takes, found that it did not hold them, and handed them back. 100 seals cost an unrelated store 600 messages (simulated) | The feed is filtered by placement group |
| Random room ids spread each mixer over all stores | Each mixer owns a range of ids, and sends its rooms in id order |
| Each mixer probed every store, and each store polled every other | Unrelated stores share a fixed rate |

With these and the changes below, the two sizes cost 5.9 and 7.0 us. The three were not measured apart.
Giving each mixer four random groups was rejected by arithmetic: the busiest of 100 stores would get about
40% more than the mean. A standby's stores are probed at the full rate, because stale health would
invite handovers while all stores are down.

## CPU per frame

`store_benchmark DIR load 400`, all versions at the same time, three runs, each row on top of the one before.

| Change | Three stores, us | Writer, us |
|---|---|---|
| Before | 3.82, 4.58, 3.71 | 1.74, 1.72, 1.62 |
| TLS without Asio's layer, and the fixes above | 3.50, 3.35, 3.76 | 1.74, 1.60, 1.57 |
| No index lookup or state parse per chunk, a flat table in the writer, and the memory changes | 3.55, 3.29, 3.84 | 1.59, 1.56, 1.62 |
| Commit every 50 ms instead of 25 | 3.18, 3.62, 2.63 | 1.44, 1.47, 1.46 |
| At least 64 rooms per send, which has no effect at this load | 3.72, 2.71, 3.87 | 1.51, 1.47, 1.37 |

The last row shows the noise: no single step is distinguishable in the stores' column. This benchmark
sends no user hashes, so it also misses the gain of sending them once. With 1,345 real singers, one run
each, the first two changes took the stores from 6.1 to 5.1 us, and the longer commit interval took save
latency p99 from 337 to 363 ms after capture. That leaves no room for longer chunks.

The longer interval first made a busy store slower. `store_disk_benchmark DIR 1000 40`, alternating:

| One replica's disk work | us |
|---|---|
| 25 ms | 0.48, 0.48, 0.43 |
| 50 ms, one write of 3.4 MB | 0.54, 0.51, 0.59; in an earlier series 0.67 to 0.69 against 0.47 |
| 50 ms, writes of 256 kB (kept) | 0.46, 0.45, 0.46 |

A fifth of that profile was the kernel clearing new pages. Large writes probably get huge pages that the
VM's host has not mapped yet.

In all, at `load 1500`, alternating:

| us per frame | Before | After |
|---|---|---|
| Three stores, appending | 2.90, 3.05, 2.92 | 2.40, 1.68, 2.36 |
| Three stores, sealing takes of 10 s | 1.30, 1.37, 1.27 | 1.46, 1.42, 1.43 |
| Writer | 1.23, 1.15, 1.15 | 0.97, 0.96, 1.04 |

Sealing became slower along with the memory changes. Half of a store's time is in the kernel: the page
cache, syncs and wake-ups. RocksDB and encryption have a tenth each. Not tried: recovering the index from the
segment log, which would save one of each commit's two syncs.

## Takes that stop together

A full cluster's takes had needed 4.3 to 5.8 s to finish. Even with free CPU, the simulator needs 1.2 s from
the announcement of a stop. A profile of three real stores under 1,500 singers:

| Share of CPU, % | Singing | Sealing |
|---|---|---|
| Kernel | 43: syncs 14, writes 10, sockets and epoll 14 | 30: waits for the one malloc arena 12, reads 7 |
| libc: malloc, copies and comparisons | 19 | 22 |
| RocksDB | 12 | 22 |
| This project | 11 | 13 |
| OpenSSL | 10 | 9 |

`steady.toml` with 1,869 singers for 45 s, on 13 reserved cores, alternating. Store CPU is per frame.

| Version | Finish p99, ms | CPU after the stop, us | CPU in all, us |
|---|---|---|---|
| Before | 2,263, 2,202, 2,181 | 1.58, 1.53, 1.56 | 4.73, 4.44, 4.62 |
| Blocks hashed during the recording, and the reverse index | 2,081, 2,004, 1,923 | 1.21, 1.19, 1.07 | 5.09, 4.63, 4.54 |
| The seal starts when its event commits, not 250 ms later; and the two changes below | 1,661, 1,679, 1,797 | 1.05, 0.99, 1.09 | 4.42, 4.29, 4.47 |

Early hashing moves work and saves none. A hash per block would let a late chunk cost one block instead of the
take, but a stem's hash could then no longer be checked with one SHA-256.

With takes of 150 s, finish p99 was 4.7 s before (one run), and 2.8 and 2.3 s after. CPU after the stop fell from
1.22 us to 0.51 and 0.45; in all it was 4.8 us before, and 5.6 and 4.5 after. The load average was 65 in the worse run and 30 in the
others, and all three failed `timeliness`. A seal still scans the take's index entries three times on each replica, which is
probably what grows with its length.

`store_disk_benchmark DIR 1000 120`, alternating, us per frame on one replica:

| Change | Append | Seal | Read |
|---|---|---|---|
| Before | 0.50, 0.43, 0.44 | 0.24, 0.20, 0.17 | 0.21, 0.20, 0.16 |
| Flat lookup tables; scans skip a write batch without keys in range | 0.42, 0.45, 0.38 | 0.19, 0.20, 0.16 | 0.15, 0.20, 0.11 |
| One buffer per block; frames grouped by member instead of sorted | 0.44, 0.42, 0.38 | 0.16, 0.15, 0.15 | 0.16, 0.14, 0.12 |

In all, with `store_benchmark`, us per frame on three stores:

| Series | Append, before | After | Seal, before | After |
|---|---|---|---|---|
| `load 1500`, alternating, while the load average rose from 34 to 63 | 1.85, 1.67, 2.19 | 2.06, 2.13, 2.10 | 1.28, 1.06, 1.42 | 1.34, 1.62, 1.56 |
| `load 750`, both versions at the same time | 2.55, 3.03, 3.15 | 2.42, 2.27, 2.48 | 1.45, 1.38, 1.45 | 1.26, 1.27, 1.26 |

The new version lost the first series, and its save latency p99 during repair reached 0.9 and 4.6 s there. The second
series gives both the same interference. The gain on real singers is about 5%, and the goal needs 55%.
No single cost is that large. Not tried, with the most that each could save: inserting index entries in
sorted batches, recovered from the reverse index after a crash (15%); one sync per commit (7%); parsing
appends in place (5%).

## Longer chunks, a cheaper hash, and a lookup that came back

`store_benchmark DIR load 750`, both versions at the same time on six shared cores, us per frame on three stores:

| Version | Append | Seal | Save latency p99, ms |
|---|---|---|---|
| Before | 2.13, 2.45, 2.44 | 1.17, 1.23, 1.39 | 251 to 255 |
| All of the changes below | 1.93, 2.06, 2.28 | 0.85, 0.87, 0.94 | 445 to 461 |

With 1,034 singers of `reference`, alternating, the stores went from 4.52, 4.51 and 4.61 us to 3.82, 3.95 and 4.02 while singing.

| Change | Its own effect |
|---|---|
| Chunks of 400 ms in a busy mixer, and requests of 256 KiB instead of 96 | One pair of runs: append 1.73 to 1.55 us, seal 1.08 to 1.00. The guess had been a third: most of the cost is per byte or per commit |
| XXH3 instead of SHA-256 for a declaration's frame hashes | Removed 8.7% of a store's samples. The stem's SHA-256, which users check, remains at 6% |
| The gap after a take's newest blob is remembered, instead of its last key | Removed 7% of a store's samples with real singers. Participant entries sort after all chunks, so every append had needed a lookup again. The benchmark writes no such entries and did not show it |
| Writing the segment log every 192 kB, while the buffer is in the cache (dropped) | `store_disk_benchmark`: 0.517, 0.511, 0.503 us before, and 0.515, 0.495, 0.510 after |

Before the last two, a store of 1,488 real singers spent its time like this:

| Share while singing, % | Work |
|---|---|
| 20 | Receiving: decryption 9, framing and parsing 6 |
| 15 | Writing and syncing the segment log |
| 14 | Building the index batch, half of it that lookup |
| 13 | Writing and syncing the index |
| 13 | Hashing blocks ahead of the seal, of which reading them again is 7 |

Sealing takes of 30 s added 30% to that. Not built, with the most that each could save: hashing from memory instead of reading
blocks again (7%, for 2 s of every take's frames in memory); `O_DIRECT` for the segment log (12%, but seals and fresh downloads would
then read the device); one sync per commit (7%). The budget of 2.0 us needs all of those and a cheaper seal.

## Fence reads and copies

Since then a mixer reads a take's capture fences before each chunk. `store_benchmark DIR cost 1000` has 12 writers, user hashes and takes of 50 s, like `reference`.
One store's samples, with call stacks, on two vCPUs of a loaded Xeon VM:

| Work | Before, % of 2.60 us | After, % of 1.81 us | Change |
|---|---|---|---|
| Reading fences, with the handoff to a disk thread | 12 | 2 | They are cached until a job writes the take's state |
| Parsing and freeing appends | 5.5 | 2 | Blobs stay in the request's buffer |
| Copying into the log's buffer | 5.7 | 2.6 | It is written every 192 kB, and so stays in the CPU's cache. That had gained nothing in the disk benchmark, whose chunks are cached too |
| Allocating the page cache | 17 | 10 | None intended. It probably depends on whether the VM has touched that memory before |

So up to 0.25 us of that difference is luck. With both versions running at the same time, at `cost 800`, and with the [write set](take-store-history.md#rebuilding):

| us per frame on three stores | Append | Seal | Sum |
|---|---|---|---|
| Before | 1.95, 1.86 | 0.29, 0.29 | 2.24, 2.15 |
| After | 1.42, 1.44 | 0.27, 0.27 | 1.69, 1.71 |

With only 396 real singers the stores took 6.7 CPU s before and 6.2 after, because syncs and wake-ups dominate there.

Not built: `O_DIRECT`. In a test program, writing and syncing 510 bytes cost 0.03 us with it, 0.22 us without, and 0.16 us if each range was dropped from the page cache at once.
Every seal, download and archive copy would then read the device chunk by chunk.

## Memory

The audit's workload of about 110 singers and a fault every 20 s, without coordinator restarts. Private
memory of processes that never restarted, in MB, as the median of each minute. One run each; the first
ended early because the machine was overloaded.

| Minute | 1 | 3 | 5 | 7 | 12 | 20 |
|---|---|---|---|---|---|---|
| Store, before | 6.1 | 10.8 | 26.8 | 35.4 | | |
| Store, one malloc arena trimmed every 5 s, index flushed every 30 s, 1 MB block cache | 4.2 | 5.5 | 7.0 | 6.8 | 8.2 | 7.6 |
| The same with 256 kB (kept) | 4.2 | 5.7 | 6.0 | 6.7 | 7.3 | 7.9 |
| etcd, `--snapshot-count=10000` | 32 | 42 | 50 | 56 | | |
| etcd, 1,000 | 36 | 41 | 48 | 53 | | |
| etcd, 1,000 and `GOGC=50` | 20 | 26 | 31 | 36 | | |
| etcd, 2,000 (kept) | 29 | 36 | 42 | 48 | 60 | 63 |
| etcd, 2,000 and `GOGC=400`, as packaged | 48 | 99 | 120 | 134 | 158 | 163 |

**Wrong guess:** that the stores grew with RocksDB's write buffer. That was under 1 MB a minute. The steps
came with backlogs and repairs, whose freed memory glibc kept.

etcd's heap profile shows two causes. It keeps the Raft log since the last snapshot and 5,000 entries before
it, at 1 to 2 kB each. Its queues to peers, 13 MB, become resident only as their slots are used. Version 3.4
has a flag for neither, so at 14 writes a second it needs 11 minutes to level off. `GOMEMLIMIT` with a high
`GOGC` would hold the size constant from the start, but would use more memory and hide a leak.
