# Figures of release 0.1.0

These were measured or simulated on release 0.1.0 (commit 2b7a972) or shortly before it, and stood in the manual. The wire format, failover,
the save path and the use of etcd have changed since, and nobody has repeated the runs, so the manual keeps only their
commands. Each section names its machine. Use them as the baseline of a new run.

## Times of calls

Measured by `build/release/bin/api_benchmark NEW_DIR PART` on 13 vCPUs of a shared AMD EPYC virtual machine,
which run the client and three each of etcd members, coordinators, mixers and stores. A figure is the worst
of three unless stated. A command includes about 35 ms of start-up.

### Rooms

Part `rooms`, in milliseconds. It needs Chromium and `npm ci`. etcd and the coordinators are real; the rooms,
of four singers each, are static records, and a stub answers for their mixers.
[Coordinator](../docs/scale.md) has the times under the peak's commands.

| Call | 400 rooms | 4,000 rooms | 40,000 rooms, 301 mixers |
|---|---|---|---|
| `get_status` | 14 | 19 | 12 |
| `get_room`, `list_events` (1,000) | 2 | 4 | 4 |
| `list_rooms` (1,000) | 18 | 43 | 39 |
| `list_rooms` of one mixer | 4 | 8 | 21 |
| `erase_user` | 36 | 18 | 41 |
| `cuckoo status`, `room show` | 52 | 53 | 58 |
| `cuckoo room list` | 45 | 105 | 672 |
| `cuckoo room list --json` | 60 | 215 | 1,724 |
| Console, from a click to the painted cluster page | 38 | 63 | 110 |
| Console, any other page | 64 | 67 | 54 |

On an idle cluster (part `usual`), creating a room or a ticket, joining and sending a command each take under
5 ms, and their `cuckoo room` commands under 50 ms. Measured once, `cuckoo secrets generate` takes 42 ms, and
`cuckoo node drain` of a mixer with a few rooms 1.0 s.

### Takes

Parts `usual` and `large` (the last column, one run), in seconds. Takes have four singers.

| Call | 24 s take | 4 min, 4 takes in the room | 40 min, 40 takes |
|---|---|---|---|
| `get_take`, `create_link`, `list_room_takes`, `list_user_takes` | 0.010 | 0.004 | 0.012 |
| `cuckoo take list`, `show`, `link`, `user takes` | 0.05 | 0.04 | 0.05 |
| `cuckoo take delete`, `user erase` | 0.07 | 0.07 | 0.18 |
| `cuckoo take export` | 0.11 | 0.58 | 5.8 |
| `list_frames`, `read_frames` | 0.02 | 0.01 | 0.03 |
| The last 64 kB of the WAV mix (a seek) | 0.03 | 0.03 | 0.04 |
| `get_mix` as WAV / FLAC / Opus | 0.09 / 0.11 / 0.16 | 0.82 / 1.1 / 1.5 | 8.3 / 12 / 17 |
| `mix_over_backing`, 48 kHz mono WAV in and out | 0.10 | 0.90 | 10 |
| `get_stem` as WAV / FLAC / Opus | 0.04 / 0.06 / 0.02 | 0.22 / 0.48 / 0.11 | 2.9 / 5.2 / 1.4 |
| `get_peaks` | 0.08 | 0.61 | 5.7 |

### During heavy downloading

Part `downloads` alternates 10 s without a download and 10 s of 48 at once, which saturate the cores that the
coordinators share with etcd and the stores. The ranges cover six phases of each, in milliseconds.

| | No download | 48 downloads |
|---|---|---|
| Admission p50 | 4.5-5.2 | 4.6-5.7 |
| Admission p99 | 7-12 | 10-18 |
| Save p50, 200 ms of batching included | 200-201 | 200-201 |
| Slowest of about 50 saves | 201-209 | 203-206, and 248 in one phase |

## Cluster size

### Simulated

Mixers of 120, 240 and 480 seats, in racks of five, are filled to 70% with empty rooms of 2 to 8 seats in
about 4 s, through three coordinators and with three stores. Run
`build/release/bin/cluster_size_test --gtest_also_run_disabled_tests`; CI runs the first two sizes.

| Mixers | 30 | 100 | 300 | 1,000 |
|---|---|---|---|---|
| Rooms, none refused | 1,211 | 4,360 | 12,901 | 42,289 |
| Heartbeats a second, busiest mixer | 1,206 | 1,608 | 1,608 | 1,608 |
| Requests and replies a second, busiest mixer | 69 | 74 | 66 | 65 |
| Connected nodes, busiest mixer | 17 | 19 | 19 | 19 |
| etcd watches per mixer | 2 | 2 | 2 | 2 |
| Messages a second, coordinator | 118 | 402 | 490 | 440 |
| Messages a second, store | 92 | 267 | 767 | 2,517 |
| Least and most used mixer, % of capacity | 67, 80 | 58, 79 | 56, 83 | 49, 90 |
| Capacity, % of the seat limits | 74 | 76 | 76 | 76 |

### Measured

`benchmarks/cluster_size.py N` runs N mixer processes with one singing room per five mixers, and kills one. One
run each, on an AMD EPYC virtual machine: 13 vCPUs, and 32 for the largest. CPU is in percent of a core.

| Mixers | 30 | 100 | 300 |
|---|---|---|---|
| Mixer CPU: lowest (idle), median, highest | 0.9, 1.1, 5.1 | 0.8, 1.1, 5.0 | 0.7, 1.0, 4.6 |
| Mixer private memory, MiB: median, highest | 16, 17 | 17, 18 | 17, 18 |
| Mixer sockets: median, highest | 32, 32 | 36, 50 | 36, 51 |
| Coordinator CPU | 3 | 8 | 11 |
| Store CPU | 3 | 6 | 14 |
| etcd member CPU, median | 4 | 12 | 39 |
| Longest failover gap, ms | 60 | 60 | 70 |
| Checks | Passed | Passed | Passed |

The socket counts are from just after start-up, and a connection to a former peer stays open for 60 s.

## Export

Measured with `time cuckoo take export TAKE --output-dir DIR` on a four-minute take of four singers,
from a `cuckoo up` cluster on a shared AMD EPYC virtual machine; the range of three runs.

| Format | Cores | Time |
|---|---|---|
| WAV | 8 | 0.65-0.67 s, in 60 MB of memory |
| WAV | 2 | 1.05-1.32 s |
| WAV | 1 | 1.68-2.40 s |
| FLAC | 8 | 0.93-0.95 s |
| Ogg Opus | 8 | 1.37-1.44 s |

## Control plane

All figures are measured, in one run per column, on 4- to 8-vCPU AMD EPYC virtual machines. Each of three etcd
members has its own; ten coordinators share two, five stores one, and the mixers six or three. The network is a
user-space tunnel with an MTU of 60,000 and round trips of 2 ms or more. These runs predate the relaying of admissions and seals. The hosts are shared, and took up to a
core from an etcd machine. The API uses plain HTTP and kept-alive connections. In the second run, the nodes ran with
mimalloc preloaded.

**The control plane holds the peak, but admission's p99 has no margin to its limit of 100 ms.** Each column is the
run's one steady interval.

| At the peak's churn | 40,000 rooms, 42 mixers | 8,000 rooms, 18 mixers |
|---|---|---|
| Phases | `1:60 1:10 1:120 10:30` | `5:20 32:920 5:30 5:50` |
| Interval | 130 to 190 s | The last 50 s |
| Takes finished a second; failed calls | 195; 0 | 175; 0 |
| Admission p50; p99, ms | 35; 99.6 | 26; **109** |
| Command p50; p99, ms | 57; 161 | 37; 84 |
| etcd transactions a second | 680 | 700 |
| Busy cores in one 10 s sample: etcd; coordinators | 3.6; 3.2 | 4.1; 2.0 |

**The ceiling** is about 11,000 writes or 650 takes a second, three and a half times the peak. The goal of ten times
is not met. Opening 40,000 rooms in a minute is an overload too.

**A long overload ends by itself.** The second run offered 6.4 times the peak for 15 minutes. From the third minute on, 550 to
680 takes finished a second. No call failed from 30 s after the overload. Rooms changed mixer 92,000 times in that run.

**etcd's size is flat.** That run finished 575,000 takes, or 50 minutes of the peak; a whole hour has not been run. The file
stayed at 4,283 MB from the 245,000th on, with at most 3.0 GB in use. Its size follows the write rate: it was 1.4 GB
at the peak. [The journal](control-plane-load.md) has the other runs.

## Song clock

| Preset | 1% of late frames costs | Deadline cap | Lag p50 | Lag p99 | Concealed |
|---|---|---|---|---|---|
| `low_latency` | 12 ms, and steeply less beyond 35 ms one-way | 100 ms | 95 ms | 130 ms | 0.95% |
| `balanced` (default) | 12 ms | 200 ms | 101 ms | 143 ms | 0.56% |
| `smooth` | 50 ms | 300 ms | 126 ms | 173 ms | 0.34% |

These figures are simulated by `benchmarks/lag_tradeoff.py [TRACE...]`, with about 150 singers on the links of
`workloads/reference.toml`, and `benchmarks/plot_lag_tradeoff.py` plots its output.
[The journal](deadline.md) has every variant, other seeds, and the runs on real processes.

[The journal](deadline.md#the-rules-that-lost) plots lag against concealment for each deadline rule.

On the 10 ms links of `workloads/wired.toml` the median lag is 55 ms and the p99 58 ms (simulated, five
rooms): 20 ms of frame, 2.5 ms of codec look-ahead, 20 ms of links, about 8 ms of jitter
margin and 4 ms of sound card blocks. The virtual sound card has 2 ms blocks and no other latency. A
real device adds its own.

### Checked by `tests/singing`

All are simulated, with production clients and mixers.

| Condition | Result |
|---|---|
| Asymmetric link, route change, wandering skew, or latency jumping by 270 ms | Aligned within one sample |
| One hour with clocks all fast, all slow or opposed | Median lag moves by about 1 ms |
| Opposed 100 ppm clocks with steering off | Median lag grows by 35 ms in three minutes |
| One singer stalls for 3 s in every 10 | All frames saved; the others' lag changes by about 1 ms |
| 20 s after 90 s of slow links that raised lag to 300 ms | Lag is 11 ms above its earlier value |
| Deadline change, steering, join, seek or failover | No discontinuity above 0.005 of full scale on a pure tone |

`CUCKOO_VOICE_FILE=FILE` runs the click tests, and the three-process test in `tests/client`, on a
recording. With solo singing (vocadito, track 1), whose own largest discontinuity is 0.009, the
speakers' largest is 0.008. Measured on real processes with 10, 40 and 90 ms links and -100, 0 and
+100 ppm clocks, the listener's file and all three stems are 0 samples from the inputs.

## Mix quality on inputs that tuning did not use

The gates are those of [mixing](../docs/mixing.md#quality). `--seed` selects other offsets and lost frames.

| Input, with new seeds | Cases that meet every gate: no loss | With loss | Worst band | Misses |
|---|---|---|---|---|
| The recording, three seeds | 21 of 21 | 21 of 21 | +0.17 | |
| The recording, 1.5 times faster | 7 of 7 | 6 of 7 | +0.19 | Onsets, by 0.03 |
| The recording, 2.2 times faster | 7 of 7 | 7 of 7 | +0.11 | |
| The recording, 2.6 and 3 times faster | 11 of 14 | 11 of 14 | -0.75 | The band above 15.6 kHz; with loss, bands below 1.4 kHz |
| A female singer in six new keys | 6 of 7 | 6 of 7 | -0.16 | Two bands; onsets with loss, by 1.65 |
| A choir | 7 of 7 | 1 of 7 | -0.82 | With loss: several bands, onsets by 0.45, level by 0.01 |
| Three speakers | 17 of 21 | 15 of 21 | -2.17 | Onsets, by 0.33; with loss, bands from 0.6 to 1.4 kHz |
| The tests' synthetic voice | 2 of 7 | 5 of 7 | -0.38 | Bands above 4 kHz |

Only the choir and the speakers are voices that tuning never used. The recordings are from Debian:
`singFemale.aif` of `csound-doc`, `ambi_choir.flac` of `sonic-pi-samples` in ten keys, and the first 18 Greek,
Galician and Slovenian words of `ktuberling-data`. Each has a peak of 0.2, and its onsets are detected
from rises in energy.

## Test stages

From a cold cache, the stages took about 95 CPU minutes (summed from `time` runs on an AMD EPYC virtual machine). That
extrapolates to about 15 minutes with 14 jobs and 55 minutes on two cores.

## The checker

Checking 40 million singer-frames without audio
(13,000 singers for a minute) took 15 CPU seconds, 1.9 s on eight cores; their history takes 1.5 GB.
Both were measured once, on copies of simulated rooms of 2.5 singers.

## Take store

Measured on a busy 32-core AMD EPYC virtual machine with one virtual disk; ranges cover three runs.

`store_disk_benchmark DIR 1000 120` stores 815 MB on one replica, 171 bytes per 160-byte frame. It times a small write
during each kind of background work. The commit interval alone makes that take 50 ms.

| Work | Rate | Write latency p99 |
|---|---|---|
| Scrubbing without its rate limit | 670 to 810 MB/s | 53 to 62 ms |
| Deleting a random half of the takes, until their space is free | 15 to 21 MB/s | 78 to 110 ms |
| Deleting all the rest, as retention does | 57 to 65 MB/s | 67 to 97 ms |

With a million takes (`store_benchmark DIR restart 1000000`), a store uses 40 to 42 MB of memory and is
ready 0.2 to 0.5 s after a power loss. With about 110 singers and a fault every 20 s, its private memory
settles at 6 to 9 MB.

On three virtual machines that each ran every role, all three lost power together twice during a minute
of singing. All 325,496 frames read back, and every take was sealed.

## etcd's memory

| | `GOGC` | `GOMEMLIMIT` | A member's memory, measured |
|---|---|---|---|
| Packaged | 2,000 | 4 GiB | 5.5 GB at the peak, its mapped file included |
| `cuckoo up`, unless its environment sets them | 1,000 | 24 MiB per mix thread, at least 128 MiB | 80 to 120 MB from the first minute |
