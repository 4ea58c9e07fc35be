# Render once

## Problem

Readers of one WAV mix shared one rendered block under one mutex, so each evicted the others': two listeners took 9 s where one took 1.9, and 100 took 308 s (8 singers).
They also held the workers that read cached files, which delayed other takes by seconds. Nothing outlived 60 s or reached another coordinator.

## Options

| Option | Assessment |
|---|---|
| Render at `take_finished` | About 450 cores at the peak, mostly for takes that nobody plays. Not built |
| One sequential rendering into a growing file | A seek waits for it: up to 35 s in a 40-minute take. Only FLAC does this |
| Independent chunks in a sparse temporary file | Chosen. A chunk comes from a renderer or from the object store, and the rest of the path is the same |

The event loop reads a chunk itself with `RWF_NOWAIT`, and asks a worker only if it is not in the page cache. Renderings leave that worker free.
A response's rank rises with each part that it has received, so a new listener goes before a browser that is filling its buffer.

With `benchmarks/renditions.py listeners`, 100 simultaneous downloads of a cold take of four singers and 4 minutes (one run, two shared vCPUs):

| File | Median first byte | Last download ends | Coordinator's CPU, with sending |
|---|---|---|---|
| WAV mix | 119 ms | 3.0 s | 2.5 s |
| m4a, mp3, opus | 343, 310, 227 ms | 3.1, 2.6, 1.8 s | 3.5, 3.0, 2.0 s |
| flac, wav | 238, 225 ms | 3.8, 2.8 s | 2.5, 2.1 s |

Those first bytes were rendered under `SCHED_IDLE`, which any other process starves. What a response's first bytes wait for now runs at nice 10.
Its gain alone was not measured, nor its cost to [admission](downloads.md).

With 32 connections, ranges of 64 KiB on 200 kept files, 80% of them on two, while four takes rendered: 8,200 to 8,300 requests a second, with a p99 of 8.0 to 8.3 ms.
nginx served the same files at 28,000 to 33,000, with 1.0 to 1.3 ms and nothing rendering. Three alternating runs, with `wrk` and the stores on the same two vCPUs.

## Removing kept files

A key names the take's state, so a stale file is never served, and removal is only about storage and erasure. The rule is that whoever changes a take, and whoever writes a file, afterwards
lists the take's files, then reads the take, and deletes what does not match. The later of the two always finds the file.

- An erasure cannot ask the stores for the user's takes: after a failed first attempt they no longer know them. So a writer first adds an empty object per singer.
- Stores expire takes without telling a coordinator, and a writer can crash after its write. Hence the sweep. It costs a read per take with kept files, every 6 hours.
- Expiring files by age would bound that cost, but the object interface lists no times, and a day in the key renders every popular take again. Not built.

Stems and bare mixes are not kept: their URLs take arbitrary gains, so a link's holder could fill the bucket.
