# Kernel I/O in the mix threads

## Problem

Each singer costs one datagram in and one out per 20 ms. At 1,000 singers a core, about 12 us are
left for everything, and a profile of a real mixer with the libopus engine showed 27% of its samples
in the mix thread's kernel code (libopus 42%, the mix thread's libcrypto 7%). With a faster codec the
kernel is the largest cost. A hot loop on an idle host had measured 3.8 us for the two datagrams.

## Method

`udp_io_benchmark` runs the real driver with a loop that does no protocol work, against one polled
socket per singer on another core. Figures are measured: the mix thread's CPU microseconds per
singer-frame, three alternating runs of 1 to 3 s, all shown. Unless stated: 1,000 singers, 220-byte
datagrams, a wake-up every 1 ms, loopback, AMD EPYC VM, Linux 7.3. The VM's other 20 cores were
saturated throughout (load average 24 to 71), so compare rows, and expect lower figures on an idle
host. The options that were removed are in commit da40b6f.

## System call interface

Each row changes only what it names.

| Option | us |
|---|---|
| `sendmmsg` and `recvmmsg` (kept) | 8.30, 8.58, 7.53 |
| One `sendto` per datagram | 8.50, 9.22, 8.62 |
| One datagram per receive call | 8.11, 9.10, 8.79 |
| io_uring sends, one submission per batch, no completions | 8.56, 8.85, 8.74 |
| io_uring multishot `recvmsg` with a buffer ring | 8.69, 8.57, 8.44 |
| Don't-fragment flag, which skips choosing an IP id | 8.00, 8.03, 8.50 |
| A connected socket per singer, which skips the route lookup | 9.37, 8.44, 8.74 |
| Connected sockets with io_uring | 9.65, 8.47, 8.64 |
| Kernel receive timestamps (kept) | 8.81, 8.87, 8.18 |
| IPv6 | 8.74, 8.72, 8.43 |

The guess was that io_uring and cached routes would each save about 1 us. Neither gained anything
beyond the noise of about 0.5 us. The connected rows include opening the sockets, some 0.3 us, which
does not change that. The profile says why:

| Share of the thread's 3,527 samples | |
|---|---|
| `sendmmsg` | 79% |
| of which loopback transmission and delivery to the singer's socket | 42% |
| of which the route lookup | 6% |
| `recvmmsg` | 12% |
| Sleeping and waking | 7% |

The time is spread over the per-packet path of the network stack, with no function above 8%. Entering
the kernel hardly counts, and that is all that batching and io_uring remove. UDP segmentation offload
needs many datagrams for one destination, and each singer gets one per period.

## Loopback

On loopback the sender also runs the receiver's half of the stack, which on a real network runs on
the singer's phone. In exchange the mixer is spared its driver and its own receive interrupts. So the
42% is not a saving to expect in production, and nothing is subtracted from reported figures.

| Singers' side | us |
|---|---|
| A socket each | 8.44, 7.71, 7.86 |
| One shared socket | 6.96, 6.39, 7.12 |
| One socket that is never read | 6.54, 6.22, 5.86 |

A load generator with shared sockets would make the mixer look 1.2 us cheaper without making it so.

## Wake-up interval

Arrivals do not wake the thread; it sleeps until the next deadline, but at least this long.

| Interval | us | Lateness p99.9, ms |
|---|---|---|
| None: once per room | 15.67, 15.65, 15.22 | 0.42, 0.13, 0.10 |
| 250 us | 10.29, 10.35, 10.56 | 0.44, 3.00, 3.53 |
| 500 us | 8.99, 9.74, 9.26 | 0.66, 3.16, 3.04 |
| 1 ms | 8.30, 8.58, 7.53 | 15.29, 1.64, 1.12 |
| 2 ms | 7.55, 8.28, 7.31 | 2.19, 2.36, 2.21 |

This is the only large effect. A wake-up costs tens of microseconds, cold caches included, so the
interval matters more with fewer singers: 500 singers with 18 us of other work each measured 12.74,
12.42, 12.07 at 500 us, then 11.16, 10.22, 9.03 at 1 ms, and 9.31, 9.27, 8.49 at 2 ms. It costs half
the interval in mean lag. Lateness far above the interval struck all options alike, which points to
the shared host. Kernel timestamps keep the interval out of the deadline and clock estimates.

## Threads

Each thread has its own socket and port. With 400 singers per thread, the cost does not grow from two
threads to eight.

| Threads | 1 | 2 | 4 | 8 |
|---|---|---|---|---|
| us | 10.13, 8.28, 9.64 | 11.25, 9.85, 9.61 | 10.75, 9.83, 10.34 | 10.02, 9.35, 10.16 |

## The control thread on the same core

A mix thread at about 70% load shared its core with a thread that computes in 8 ms bursts, at 9% load.
The wake-up interval was 500 us. These options apply where the process may not use `SCHED_FIFO`.

| Control thread | Mix thread | Lateness p99.9, ms |
|---|---|---|
| Normal | Normal | 5.82, 4.66, 4.85 |
| Nice 10, `SCHED_BATCH` | Normal | 7.82, 2.97, 3.04 |
| Nice 19, `SCHED_BATCH` | Normal | 2.45, 3.16, 2.70 |
| `SCHED_IDLE` | Normal | 2.85, 0.59, 0.63 |
| Nice 10, `SCHED_BATCH`, 300 us slice | Normal | 2.49, 0.85, 0.76 |
| Nice 10, `SCHED_BATCH` | 100 us slice (kept) | 0.62, 0.69, 49.80; a second series 0.67, 0.70, 0.73 |

The guess that a nice value suffices was wrong: it makes the control thread run less often, but once
chosen it keeps the core for a whole slice. `SCHED_IDLE` works, but has 0.3% of the weight of a normal
thread, so any busy process on the core would stop lease renewals and saving. The slice request needs
Linux 6.12. Older kernels, Debian 12's among them, ignore it and were not measured.

## What is left

Kernel I/O stays at about 8 us on this loaded host, twice the hot-loop figure and two thirds of the
12 us goal. Only bypassing the stack, with AF_XDP, would remove most of it. The belief that
this needs a real network card was wrong; see [AF_XDP](af-xdp.md).
