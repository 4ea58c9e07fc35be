# A mix thread's work per packet and per room

## Problem

Besides the codec and the kernel, a mix thread spent 2.6 to 3.2 us per singer-frame on the protocol and 0.95 on
encryption, against budgets of 2.0 and 0.8. The profile was flat, and its largest items were functions that do almost
nothing: they waited for memory. A session is touched once every 20 ms, by when it has left the core's caches.

Figures are measured on a busy Zen 5 virtual machine without hardware counters, from 7 to 9 s of samples of two mix
threads with 650 `reference` singers each. The machine's speed varies by a fifth between runs, so the table also
gives the protocol's share relative to the codec's samples. The codec got faster meanwhile, so shares compare only
within a row.

## Each change's own gain

| Change | Before, us (share) | After, us (share) |
|---|---|---|
| Huge pages, resident from the start | 2.76, 2.63, 3.23 (0.40, 0.38, 0.42) | 2.22, 2.32, 2.27 (0.33, 0.32, 0.38) |
| Prefetching due rooms level by level; loops over occupied seats only | The previous row | 2.02, 1.90 (0.28, 0.27); not alternated |
| libipsec-mb for a mixer's sessions; the figures are encryption's | 0.95, 0.95 | 0.48, 0.53, 0.57; not alternated |
| A pass that prefetches payloads, after the compact wire format had added its cost | 2.16, 2.26, 2.57 (0.37, 0.39, 0.40) | 2.09, 2.17, 1.84 (0.36, 0.35, 0.34) |
| Prefetching keys and repeated mixes after the engine, one room ahead | 1.77, 2.24, 2.31 (0.33, 0.35, 0.35) | 1.75, 1.98, 2.19 (0.31, 0.32, 0.32); encryption 0.33, 0.38, 0.43 |

### Huge pages

[Two earlier trials](mixer-roofline.md) at up to 500 singers showed no gain in the whole mixer's CPU, whose noise
exceeds this gain. A benchmark showed that it had to exist: following pointers through 48 MB takes 260 ns a step in
4 kB pages and 32 ns in huge pages, and through 8 MB both take under 20.

Advising the whole heap was rejected. Writing a fresh huge page took up to 7 ms here, on the core of a mix thread.
So a mixer builds its threads and a spare heap at start-up, and collapses what is resident. Later growth uses small
pages. That costs 11 to 20 MB with half of 1,300 seats in use, and less when they fill.

### Ciphers

Nanoseconds to encrypt 400 bytes, rotating through 1,000 keys, in two runs:

| Library | ns | |
|---|---|---|
| Nettle, deriving the hash key per packet | 353, 452 | Kept for apps and heartbeats |
| OpenSSL's `CRYPTO_gcm128` over Nettle's AES | 399 | |
| libgcrypt | 269 | |
| libipsec-mb, AVX2 | 186, 105 | 125 to 185 on four threads, which share the library's global error code |
| libipsec-mb, AVX-512 | 81 | Its keys take 1 kB a session |

## Datagrams that carry no mix

Simulated, per 100 packets to a primary on `reference`, a standby receives 3.3 keepalives, 2.1 alarms, 1.9 ends of
alarms and 1.1 early duplicates, and answers most. Heartbeats add 2 each way at 700 singers, by calculation. Halving
the keepalives would save 0.2 us by estimate, and would change failure detection. It was not done.

## The slowest frames

Scheduler switches, page faults and samples were traced on the mixers' cores.

| Suspect | Evidence | Change |
|---|---|---|
| Page faults | 580 in the second of a crash, most of them in opening codec channels, at 2 us to 1 ms each | Channels are resident from the start. No faults remain at a crash |
| The takeover burst | One thread took over 113 rooms and then mixed 845 singers. It never ran for over 3.1 ms at a time | None |
| Due rooms that coincide, real-time throttling | No long run or sleep in any trace had either cause | None |
| A core that runs nothing for 3 to 22 ms | Every long sleep had one gap in the timer samples. Most gaps end where another task releases a kernel spinlock; two were loopback TCP sends of a node. The kernel is not preemptible. One gap of 6.6 ms, the usual length, lay inside the codec, so the host causes at least some | None found |

In that crash run, lateness p99.9 was 2.1 ms, and 4.6 after the fault. The harness attributed all 56 late mixes to
stalls of the core. The single late window of a quiet Zen 3 run was not reproduced, so its cause is not proven. Some runs on the
busy machine still missed a window, outside the traced seconds.

## At 900 singers a thread

Measured on an Intel Xeon (model 207) VM that other work kept busy, with `reference` on two mixers of which one was killed, so that
the other held 905 to 920 singers. Unit: us per singer-frame. Runs of one build differ by up to 2 us, so a temporary build
switched between variants every 20 ms, and timed each part with the time-stamp counter. Errors are standard errors of 108 to 541 pairs.

| Part | Before | After | Floor |
|---|---|---|---|
| `recvmmsg` | 1.00 | 1.00 | 0.6 in a hot loop |
| `sendmmsg`, with loopback delivery | 3.1 | 3.1 | 2.7 in a hot loop |
| Handling an uplink packet | 1.15 | 0.86 | 0.3 by calculation: 0.09 to decrypt, 0.1 to parse, 0.1 to copy |
| Scheduling, preparing and sending a mix | 1.12 | 1.08 | 0.4 by calculation |
| Sleeping and the rest | 0.3 | 0.3 | |

| Change | Gain | Kept |
|---|---|---|
| A session remembers the run of frames that its permit allows. The search had followed four pointers, of which two were not prefetched | 0.21 ± 0.01 | Yes |
| Prefetching only the powers of the hash key that the packet's size needs: about 11 cache lines instead of 17 | 0.06 ± 0.02 on receiving, none on sending | Yes |
| Flattening the packet reader and writer, one length check per varint, and an inline header reader | Their samples fell from 0.38, 0.39, 0.37 to 0.22, 0.25, 0.28; some moved to callers. The table above has the flattening in both columns | Yes |
| One scan of the schedule per poll instead of three | 2.7 us a poll with 1,200 rooms, in a loop without sockets; 0.1 per singer-frame, extrapolated. Not in the table above | Yes |
| A room that has mixed for nobody for 3 s handles one tick a second | In that loop, 31 to 42 us a second became 1.4 for a primary room | Yes |
| Prefetching into L2 instead of L1, for more loads in flight | 0.01 ± 0.04 | No |
| Prefetching three packets ahead, between decryptions, instead of in passes | -0.02 ± 0.02 | No |
| Prefetching a member's keys while the previous member's mix is sent | 0.03 ± 0.02 | No |
| Prefetching the save queue's slot a whole packet earlier | -0.01 ± 0.01 | No |
| Not prefetching a session again after the engine | -0.05 ± 0.02 | No |
| Delaying a partly filled batch by up to 1 ms | 0.03 ± 0.07 | No |
| `sendto` instead of `sendmmsg`, which spares the kernel two copies of headers | -0.03 ± 0.05 | No |

Whole builds, alternating, with the same codec; 5 s of samples each. The machine's noise exceeds the gain, so the last row is the one to read.

| | Before | After |
|---|---|---|
| Mix thread | 13.7, 13.6, 14.2 | 12.5, 14.7, 14.9 |
| Without the codec and the kernel | 2.40, 2.42, 2.69 | 1.96, 2.54, 2.58 |
| The same, relative to the codec | 0.339, 0.348, 0.378 | 0.296, 0.337, 0.339 |

A simulated `reference` run reports the same lag, concealment and gaps before and after, to the last digit.

**Wrong guesses.**
- *Batches are half empty.* At this load, over 80% have 30 to 32 of their 32 lanes in use.
- *Prefetches wait for fill buffers.* Neither a lower cache level nor interleaving helped, and a third fewer lines of one object helped little.
  What paid was to touch fewer objects. That points to TLB misses, which a guest's huge pages do not remove if the host maps it in small ones. There were no counters to confirm it.

**What is left.** No function of the protocol has over 0.2 us. The kernel's 4.1 us are within 0.8 of its hot loop, and [no other interface](udp-io.md)
is cheaper, so only AF_XDP removes much: its kernel part was 2.5 us in one run, for 0.3 to 0.4 more in user code.

## More than 700 seats a thread

A heartbeat was one datagram of 38 beacons, and each room has a beacon in every 16th. Beyond 608 rooms per peer the same rooms were always
left out, and their standbys took them over. A heartbeat now has as many datagrams as it needs. Their counters share the high bits, so that a
receiver accepts them once each in any order; with only the rule "higher than the last", reordering would have lost beacons. Older mixers read them as separate heartbeats.
Simulated, two mixers with 685 duets each passed every check of `reference`, with no false takeover.

| Other constant | At 1,400 seats, by calculation |
|---|---|
| 1,024 notices for the control thread | Now 1.5 per seat, if that is more |
| The socket's receive buffer | 115 ms of frames. Older ones are no longer mixed, and clients resend them for the take |
| 4,096 AF_XDP receive buffers | 58 ms; later frames wait in the socket |
| 8,192 cached next hops | Half full, standbys' clients included |
| 2,048 datagrams read between two batches | 29 ms of frames, oldest first |
