# A mixer's resident memory

## Problem

The limit is 150 kB of peak resident memory per singer of a mixer after a crash. On Zen 3, a one-core mixer measured
75 MB for 470 singers with sockets (160 kB), and 101 MB for 599 with AF_XDP (169 kB).

With AF_XDP and 666 seats, a mixer had 81 MB before the crash: 38 MB of heap, 12.6 MB of packet buffers, and 30 MB of
the program and its libraries. RocksDB, which no mixer calls, accounted for 6 MB of those, and libipsec-mb's
initialization for 3 MB.

## Changes

| Change | Saves, MB |
|---|---|
| After start-up, a mixer unmaps the read-only pages of its shared libraries. Those that it uses return from the page cache | 12 to 13 |
| AF_XDP receive buffers hold 80 ms at the seat limit, up to the former 4,096, instead of always 4,096 | 4.2 at 666 seats |

The first change frees no private memory: the pages are clean and shared, and stay in the page cache until the kernel
needs them. The program's own pages stay mapped, so that the code of a takeover causes no faults.

Measured on a shared Zen 5 VM: `reference` for 20 s with two mixers, one killed at 14 s. Each figure is one run, and
each run passed every check.

| | Singers | Peak, MB | Per singer, kB | Mix thread's page faults in the run | Server CPU, us per singer-frame |
|---|---|---|---|---|---|
| Sockets, 533 seats, before | 527 | 66.6 | 126 | 129 | 51.7 |
| After | 527 | 54.5 | 103 | 128 | 51.8 |
| AF_XDP, 666 seats, before | 658 | 87.7 | 133 | 127 | 47.2 |
| After | 658 | 70.2 | 107 | 127 | 48.0 |
| After, 696 seats | 688 | 71.0 | 103 | 133 | 44.5 |

Extrapolated by subtracting these savings, Zen 3 needs 134 kB with sockets and 139 kB with AF_XDP.

## The peak follows the save latency

Frames stay in a mixer until they are saved, so its peak grows when saving falls behind after the crash.

| Build | Save latency p99, s | Peak, MB |
|---|---|---|
| Before, sockets | 0.9, 1.4 | 67, 75 |
| Before, AF_XDP | 0.8, 2.8 | 88, 111 |
| After, sockets | 0.7, 24 | 54, 145 |
| After, AF_XDP | 0.8, 25 | 71, 172 |

The last two runs shared the machine with each other and with compilers, at a load average of 48, and failed their
latency checks. Starvation of the low-priority control thread is the likely cause, but was not traced.

## Not changed

| Option | Why not |
|---|---|
| A smaller spare heap | The heap outgrows it after a crash, so the peak would be the same |
| A smaller payload ring (7.5 MB at 666 seats, calculated) or save queue (4 MB) | They cover the largest deadline and a stall of the control thread |
| A mixer program without RocksDB | A second program to ship, to save 6 MB that the first change mostly saves |
