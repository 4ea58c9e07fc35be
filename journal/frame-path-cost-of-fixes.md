# What the fixes on the frame path cost

LOSS-5, 23, WRONG-9, 17, SEC-4 to 8, 10, HANG-1, 3 and MISS-1, 2, 9, 10, 12, 19, 25, 26, 28 and 35 touch the frame path.
They were measured together, not one by one: `workloads/reference.toml` on real processes and 32 AMD EPYC cores,
alternating between f00763d and 0002a18, and summarized with `benchmarks/summarize-run`.

| Figure, runs 1 to 3 | f00763d | 0002a18 |
|---|---|---|
| Server CPU per singer-frame, µs | 28.86, 27.20, 27.68 | 27.40, 28.35, 27.52 |
| Lag p99, ms | 143.8, 144.0, 143.8 | 143.4, 143.4, 143.2 |
| Concealed, % | 0.550, 0.545, 0.546 | 0.555, 0.559, 0.555 |
| Longest failover gap, ms | 105, 100, 105 | 145, 140, 150 |
| Result | passed, passed, passed | failed (WRONG-66), passed, passed |

The median CPU time is within the earlier range. The longest failover gap rose by about 40 ms, against a limit of 300 ms.
The likely cause is the later detection of a failover on jittery links (MISS-25, MISS-35); this was not isolated.
The clients' CPU time and AF_XDP were not measured.

## LOSS-7, MISS-6 and MISS-7

The same method, with 092e38a, which also has all the fixes above.

| Figure, runs 1 to 3 | f00763d | 092e38a |
|---|---|---|
| Server CPU per singer-frame, µs | 27.70, 27.45, 26.93 | 26.57, 28.33, 28.14 |
| Time to save, p50, ms | 337, 334, 330 | 344, 345, 345 |
| Time to save, p99, ms | 561, 561, 559 | 572, 572, 573 |
| Lag p99, ms | 143.8, 143.8, 144.2 | 143.4, 143.4, 143.4 |
| Concealed, % | 0.546, 0.548, 0.549 | 0.558, 0.555, 0.559 |
| Longest failover gap, ms | 105, 105, 105 | 160, 140, 160 |
| Result | passed, passed, passed | passed, passed, failed (`timeliness`) |

In the failed run, one window had 0.24% of late frames. Its virtual CPUs waited 9.7 s for the host, against at most 1.3 s in the others.
An earlier series, with ba30499, had three of its six runs on a starved host (about 900 s of waiting), and those were invalid or failed for
both commits. Its other runs gave 26.33 µs and a gap of 105 ms at f00763d, and 27.58 and 28.65 µs with gaps of 180 and 145 ms at ba30499.
The client's cost of WRONG-9 was not measured.

## LOSS-33, WRONG-42, 84, 85, SEC-19, HANG-46, MISS-63 and 66, and more of LOSS-7

The same method, with 51c66100. It has all the fixes above, and two changes for WRONG-83 and MISS-25 that were undone afterwards.

| Figure, runs 1 to 3 | f00763d | 51c66100 |
|---|---|---|
| Server CPU per singer-frame, µs | 30.04, 28.68, 29.03 | 28.46, 29.80, 28.81 |
| Time to save, p50, ms | 341, 331, 339 | 346, 348, 347 |
| Time to save, p99, ms | 566, 560, 564 | 574, 575, 573 |
| Lag p99, ms | 143.8, 143.8, 144.0 | 143.2, 143.2, 143.5 |
| Concealed, % | 0.557, 0.543, 0.552 | 0.566, 0.564, 0.564 |
| Longest failover gap, ms | 105, 100, 105 | 160, 160, 145 |
| Result | passed, passed, passed | passed, passed, passed |

The clients' CPU time was not measured.

## The save lease (LOSS-33, 38, 39, SEC-19, 20, MISS-70, 74), LOSS-36, WRONG-91 and MISS-73

The same method, with 56649a21, which also has all the fixes above.

| Figure, runs 1 to 3 | f00763d | 56649a21 |
|---|---|---|
| Server CPU per singer-frame, µs | 29.49, 28.24, 26.68 | 28.79, 27.20, 28.41 |
| Time to save, p50, ms | 339, 333, 331 | 346, 346, 347 |
| Time to save, p99, ms | 563, 560, 561 | 574, 570, 575 |
| Lag p99, ms | 144.0, 143.8, 143.8 | 143.2, 143.0, 143.2 |
| Concealed, % | 0.554, 0.542, 0.553 | 0.560, 0.556, 0.561 |
| Longest failover gap, ms | 120, 120, 120 | 165, 170, 145 |
| Result | passed, passed, passed | passed, passed, passed |

This workload keeps etcd up, so the lease's requests during an outage of etcd are not measured. Neither is the clients' CPU time.

With `--set cluster.packet_io=xdp`:

| Figure, runs 1 to 3 | f00763d | 56649a21 |
|---|---|---|
| Server CPU per singer-frame, µs | 29.04, 26.29, 26.57 | 27.58, 27.99, 26.83 |
| Time to save, p99, ms | 11,776, 783, 663 | 806, 886, 684 |
| Longest failover gap, ms | 100, 105, 120 | 160, 160, 160 |
| Wait of the virtual CPUs for the host, s | 34.7, 4.5, 10.8 | 7.9, 15.9, 1.3 |
| Result | All failed `timeliness`, and the first `command_order` | passed, passed, failed (`command_order`) |

The last run's command latency p99 was 2.6 s. That fits MISS-13, and was not traced.

## With write marks on every keeper, and verified sequences

The same method, on sockets, with ecd4f748. It adds LOSS-7, LOSS-33, MISS-80 and MISS-87, which were not measured separately.

| Figure, runs 1 to 3 | f00763d | ecd4f748 |
|---|---|---|
| Server CPU per singer-frame, µs | 29.42, 28.69, 27.93 | 30.89, 29.51, 29.92 |
| Time to save, p50, ms | 340, 332, 332 | 346, 346, 346 |
| Time to save, p99, ms | 565, 561, 561 | 574, 573, 573 |
| Lag p99, ms | 143.8, 143.8, 143.8 | 143.0, 143.4, 143.4 |
| Longest failover gap, ms | 110, 110, 125 | 160, 160, 165 |
| Wait of the virtual CPUs for the host, s | 1.3, 0.8, 0.7 | 7.2, 1.5, 6.1 |
| Result | invalid (`timeliness`), passed, passed | passed, passed, passed |

The median CPU time is 4% higher. The host was busier in those runs, so part of that may not be the code's.
