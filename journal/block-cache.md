# A cache of small blocks in the servers

## Problem

When all rooms of `reference` stop, glibc's `malloc` and `free` take 29% of the samples of the mixers' control threads, 25% of the coordinators' and 14% of the stores'
(measured in one profile of 650 rooms). glibc keeps seven blocks of a size per thread, and a command frees dozens. A store's threads also share one arena.

## Options

| Option | Result |
|---|---|
| mimalloc, tcmalloc or jemalloc | [Rejected earlier](control-plane-load.md): the nodes' memory bounds and the mixer's huge pages rely on glibc |
| A higher `tcache_count` | It needs an environment variable at every start |
| The [load generator's](load-generator.md) `operator new`, with a smaller limit (kept) | Below. glibc still owns every block |

Measured on a shared Intel Xeon (model 207) VM: `reference` for 14 s with three mixers of 1,200 seats, one run per row, in this order. The machine's speed varied by 15%, so
each figure is CPU time divided by that of the mix threads, which do not allocate.

| Blocks of each size | Control threads | Coordinators | Stores | Peak resident memory of a mixer; of a store, MiB |
|---|---|---|---|---|
| 0 | 0.306 | 0.280 | 0.372 | 114; 63 |
| 256 | 0.297 | 0.258 | 0.360 | 114; 67 |
| 0 | 0.303 | 0.281 | 0.375 | 114; 65 |
| 256 | 0.279 | 0.248 | 0.352 | 114; 69 |
| 2,048 | 0.281 | 0.244 | 0.341 | 116; 69 |

256 blocks save 5 to 10%, and hold at most 2.2 MB a thread. The guess was 20%: the cache misses of a first touch move to the callers.
