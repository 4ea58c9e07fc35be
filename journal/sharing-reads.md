# Reading a take for every range request

## Problem

A player sends many range requests, and none may miss a deletion, an erasure or a revocation. So each read the room's record from etcd, the take's state
from a quorum, and its manifest from one store. Concurrent reads of etcd wait 20 ms for each other. The target is 5,000 requests a second with a p99 of 20 ms.

## Options

| Option | For | Against | Outcome |
|---|---|---|---|
| A lease of about 1 s, which removals and edits wait out | A popular take costs one read a second, also in the bucket | It rests on clocks, which stop in a suspended VM. Every save takes a second longer. New revisions and retention do not pass a coordinator, so nothing waits for them. While a deletion waits, one coordinator answers 404 and another serves | Not built |
| **Shared reads of the state, and a cached manifest** | As consistent as before, with no assumption about time | An unpopular take still costs a quorum read per request | Chosen |
| The same, with the reads for one store in batches, every 2 ms under load | Fewer calls | A wait, and no gain once the reads spread over many stores | Built in 4c1eb5ad, and removed |

etcd is asked only if the stores have no finished take, to tell 409 from 404. The check of a link and the handler share one read.

## Measurements

`benchmarks/api/playback_benchmark.py`: 496 takes of 10 s, ranges of 64 KiB through links, 80% of them to 5 takes. The coordinator, three stores, three idle mixers, etcd and wrk
all ran on the same 2 vCPUs of an Intel Xeon VM whose load average was 70 to 120, at nice -15. "Paced" is 400 connections that each pause 72 ms on average,
so a slower server gets fewer requests. Each row is three runs of 5 or 6 s, alternating with the other row of its pair.

| Design | Paced: requests/s | p99, ms | p99 beside renders, ms | Saturated: requests/s | CPU us per paced request: coordinator, stores, etcd |
|---|---|---|---|---|---|
| A full read per request | 2,674 to 3,059 | 103, 117, 129 | 82, 105, 159 | 2,314 to 2,619 | 175 to 207, 135 to 185, 39 to 46 |
| Shared reads | 4,877 to 5,073 | 15, 24, 31 | 17, 20, 21 | 7,060 to 8,577 | 114 to 119, 85 to 101, 3 |
| Shared reads | 4,968 to 5,139 | 14, 15, 15 | 15, 15, 19 | 7,774 to 8,064 | 110 to 112, 93 to 98, 3 |
| With batches | 4,931 to 4,980 | 25, 26, 28 | 15, 16, 28 | 7,641 to 7,868 | 107 to 113, 65 to 67, 3 |
| nginx, the same files (all runs) | 5,478 to 5,581 | 0.8 to 1.7 | | 26,909 to 31,384 | 19 to 26 |

With a LIST of a directory bucket in each read, as for an archived take, one run had 4,800 requests a second, a p99 of 24 ms (34 beside renders), and 136 us of the coordinator.
S3 was not measured. Its LIST alone usually takes longer than 20 ms, and is billed. A lease would save that only for popular takes; a CDN saves more.

## Wrong guesses

- Batches were expected to be needed, because sharing saves little while a read takes 0.5 ms and a take gets 800 requests a second. They saved the stores a third, which is a seventh of the whole,
  added 2 ms to the median, and did not raise the saturated rate. The two rows of shared reads show that the p99 varies as much between runs as between the designs, so the simpler one stayed.
- The median of 6 ms looked like a timer. It is queueing: one connection gets 0.5 ms, 1,000 requests a second 0.8 ms, and 3,000 get 2.3 ms. At 5,000 the coordinator ran 58% of the time, and waited
  for a CPU 34%. Its profile is flat: a third is the kernel, and a fifth malloc.

## A CDN

`cdn_max_age_s` takes popular takes off the coordinators, and was not measured. It is off because it delays removals. Only responses to links are public: the token is part of the URL, and so of the cache key.

## Earlier figures, on two vCPUs

Measured in six runs,
with the whole cluster and wrk on 2 vCPUs of a busy Intel Xeon VM:

| | One coordinator | nginx, the same files |
|---|---|---|
| p99 at about 5,000 requests a second | 14 to 31 ms; 15 to 21 ms while other takes render | 1 to 2 ms |
| CPU per request at that rate | 110 to 119 us, plus 85 to 101 us on the three stores | 19 to 26 us |
| Highest rate | 7,100 to 8,600 a second | 27,000 to 31,000 |

**The goal of a p99 of 20 ms was missed in 4 of these 12 measurements.**

The later runs on more vCPUs of another CPU cost more per request, on nginx too. The old commit was not run on those machines, so a regression is not ruled out.
