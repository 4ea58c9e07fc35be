# Stalls of the mix thread

## Problem

`timeliness` allows 0.1% of a mixer's mixes in 10 s to leave over 5 ms from their deadline. That is 10 ms' worth of
mixes, so one stall and its backlog can fail a window. Half of the capacity runs failed that way, and so did
[the runs on separate machines](peak.md). Unless labelled simulated, figures are measured on 13 cores of a Zen 5
virtual machine whose other 19 cores were busy, in one run each.

## Mixing early

A room whose frames have all arrived has nothing to wait for. These options are simulated, on 45 s of the reference
workload with four mixers of 200 seats, and of the wired one.

| Option | Over 2 ms early, % | At or after the deadline, % | Lag p50, p99, ms | Concealed, % | Wired lag p99, ms |
|---|---|---|---|---|---|
| Always at the deadline | 0 | 100 | 104.3, 144.6 | 0.84 | 60.1 |
| Up to 4 ms early; clients budget for a departure at the deadline (`fedf9c0`, kept) | 90 | 3.3 | 102.9, 143.7 | 0.76 | 60.0 |
| The same; clients budget for the actual arrivals | 90 | 3.3 | 101.4, 141.8 | 0.81 | 60.1 |
| As kept, with deadlines 1.5 ms later, and incomplete ticks mixed and budgeted 1.5 ms early | 96 | 0 | 102.9, 142.7 | 0.77 | 60.8 |

The third row spends the slack on lag, so a stall would cost concealment again. The fourth uses up the margin of
`mix_complete`, which tolerates no miss.

To measure the gain, a `SCHED_FIFO` competitor of higher priority took each mixer's core once per window. Five mixers
had 400 reference singers each. Late mixes in three windows, in %:

| Stall, ms | `3f898ad` | Early mixing, and batches of 32 members |
|---|---|---|
| 6 | 0.05, 0.02, 0.06 | 0.00, 0.00, 0.02 |
| 8.5 | 0.10, 0.07, 0.09 | 0.03, 0.03, 0.04 |
| 11 | 0.15, 0.11, 0.18 | 0.12, 0.07, 0.10 |
| 13.5 | 0.22, 0.16, 0.19 | 0.18, 0.13, 0.15 |
| 16 | 0.31, 0.21, 0.25 | 0.20, 0.12, 0.15 |

The guess was twice the tolerance. The stall that fails a window grew only from 8.5 ms to 11. In rooms of eight at
10% loss, 57% of ticks lack a frame by calculation, and gain nothing.

Serving the mixes that can still be punctual before those already late would lower the count further. It was not
built: by estimate it makes the late ones 15 ms later, beyond most playout buffers.

## Where stalls come from

The thread logged each long wake-up or iteration with its run-queue delay and page faults, and `perf` traced
scheduling and lock contention.

| Cause | Evidence | Change |
|---|---|---|
| The host | Most stalls have no run-queue delay. They come in bursts on all mixers: 357 over 5.5 ms within 7 s of one run | None possible |
| Demotion to the normal policy after 100 ms of saturation | The control thread then took the core for 4 ms at a time. One such worst-case window was 3.4% late | `7ff486e`: the thread stays real-time. After 300 ms it is made to sleep a tenth of the time, in short slices. Not measured alone |
| The control thread's TCP sends, which this kernel does not preempt | About two waits of 1 to 6 ms a second, while loopback delivery woke a store's virtual CPU | `626ccc8`: smaller writes. Not measured alone |
| The load generator's epoll lock, which loopback delivery takes | 22 waits of 1 to 10 ms in one burst, 65 ms in all | `poll()` instead (`b1493a1`) cost the generator 30.2, 25.5 and 29.7 us a datagram against 26.5, 25.2 and 23.4, and was reverted |
| Page faults, the first guess | A mix thread has a few hundred while it fills and almost none later. Few stalls coincide with one | None: no memory locking |
