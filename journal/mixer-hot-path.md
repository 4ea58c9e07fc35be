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
