# The cost of saving frames on a mixer

Figures are measured unless labelled otherwise, on seven cores of a shared 32-core Xeon VM at 2.1 GHz, with a load average of 30 to 50.
The workload is `reference` without its fault, with three mixers and 992 singers. CPU time is per thread, over 8 s of singing, in us per singer-frame.

## Problem

One control thread packed, checked, encrypted and sent the frames of all mix threads. It starved first under load, and capped a process at 6,400 seats.
A singer-frame sends 508 bytes to three stores. The floor for that is about 0.4 us (calculated from the final profile): 0.16 for the kernel's sends with
loopback delivery, 0.11 for VAES on cold memory, 0.02 for the checksum, and about 0.1 for one copy out of the queue.

## TLS records

Each saved byte was copied three times per replica before the kernel got it: into the request, into OpenSSL's record, and out of that.
OpenSSL 3.0 also has no VAES code. Together that was about a fifth of the control thread's samples.

| Version, alternating | Control thread | Three stores |
|---|---|---|
| Before | 3.03, 3.16, 2.65 | 3.56, 3.51, 3.37 |
| libipsec-mb encrypts a request's parts into one buffer per thread, and decrypts records | 2.71, 2.29, 2.63 | 3.10, 2.90, 2.97 |

OpenSSL still performs the handshake and hands over the traffic secrets, as it would to the kernel. The bytes on the wire are the same,
which a test checks against OpenSSL's own record layer in both directions.

| Not built | Why not |
|---|---|
| An OpenSSL provider with the faster cipher | It keeps all three copies, and needs more code than the records |
| Kernel TLS | It needs a module that not every host has, and so a second path |

## A writer thread per mix thread

Each row is on top of the one before, in three alternating runs. One run of the third row admitted only 747 singers, and has the highest figures.
The mix threads, which no row changes, took 18.3 to 21.7 us. That is the noise.

| Version | Control thread | Writer thread | Save latency p99, ms (first two runs) |
|---|---|---|---|
| The faster TLS records | 2.36, 2.15, 2.02 | | 564, 559 |
| Writer threads | 1.25, 1.27, 1.14 | 1.04, 1.04, 0.96 | 550, 552 |
| Pooled chunk buffers, and 5 allocations per chunk instead of about 20 (counted in the code) | 1.28, 1.47, 1.31 | 0.99, 1.11, 1.03 | 543, 559 |
| All open chunks are prefetched before a batch of frames | 1.24, 1.30, 1.13 | 0.87, 0.99, 0.81 | 532, 548 |

The threads save no CPU. They halve the shared thread's work, and a command no longer waits for a batch of frames. Frames are collected right
before each send instead of on a timer of their own, which is the gain in latency.

**Wrong guess:** that allocation was the cost to remove. It had 15% of the writer's samples, but the pool's gain is within the noise. Cache misses
mattered more, because the mix thread empties the caches between two sends.

The writer asks the control thread only about fenced frames. The answer covers just the chunks that were held when it asked, because a later one can be
under a higher fence. The control thread's messages are handled before any frame that was queued after them. Otherwise a late release of a room
could drop the frames of its next stay, and a first chunk could lack its user's hash.

| Not built | Why not |
|---|---|
| The mix thread builds the chunks | The misses on each room's buffer would move to the real-time thread, and count against its deadline |
| Only packing and encryption on threads, with one replicator | The shared thread would keep a cost per chunk, and every byte would cross cores twice |
| Writers that also track health and save descriptions | The control thread's many queries would need snapshots, and commands would wait for a busy writer. Instead each thread probes the stores |
| A lower priority for writers | Any other busy process would then starve saving |

## With a takeover

The 8 s include a crash. Both cluster shapes have 1,780 to 1,790 singers. "After" also has the cheaper room records of 586a0215 and its successors.
Runs are omitted in which the machine's steal time, of 8 to 43%, made the cluster refuse rooms or stall. That hit old and new versions,
with a save latency p99 of 16 s in one run with writer threads (8% steal), and of 59 s in one without (33%). Command latency p99 was 136 to 270 ms before,
1,027 ms in the run of this file's changes alone, and 156 to 856 ms after. The runs are too few and too noisy to compare it.

| Mixers | Version | Control thread | Writer or sending threads | Save latency p99, ms | Memory of the fullest mixer, MB |
|---|---|---|---|---|---|
| 3 x 1 core, 900 seats | Before | 2.67, 2.70, 2.71 | | 940, 773, 773 | 75, 72, 75 |
| | This file's changes alone | 1.47 | 0.76 | 707 | 71 |
| | After | 1.17 | 0.78 | 607 | 70 |
| 2 x 4 cores, 450 seats each | Before | 1.49 | 0.65 | 859 | 129 |
| | After | 0.82, 0.91, 0.85 | 0.94, 0.98, 0.95 | 560, 744, 791 | 139, 139, 140 |

With four cores, memory rose by 8% to 78 kB per singer. The guess is that chunks used to fit in the control thread's spare heap.

In its busiest second, the surviving four-core mixer's control thread used 12.0 and 14.2% of a core, or up to 1.6 us per singer-frame. That is now its price,
and caps a process at 10,000 seats (extrapolated). None of that cost is saving.

## The stores

They got only the faster records. Their profile at this load has no large item: the kernel has 33%, RocksDB 15%, and copies 10%. The threads
that read capture fences and hash blocks have 8%.
