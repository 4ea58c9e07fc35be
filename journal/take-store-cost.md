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
