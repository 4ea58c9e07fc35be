# Where the time goes at the peak

Every figure is measured, in one run each, with `workloads/peak.toml` on the machines of [docs/peak.md](../docs/peak.md#the-machines). The tables are the output of `benchmarks/timeline/summarize.py`.
A fifth has the whole peak's rates of arrival and of final stops, for 12 and 4 s instead of 60 and 20.

## The questions, each written before its run

One machine holds about 8,000 singers, and has no network between its nodes.

1. At a fifth, with 700 new rooms a second, where does the time go, and what is the last machine waiting for? (Run A.)
2. A collapsed, and its machines' tunnels were part of the cause. With 750 singers a machine instead of 1,030, on chosen machines, does the unchanged product get through? (B.)
3. It did, but failed the checks of order and admission. Does it pass them with the fixes of overload? (C and E. D is the unchanged product on the same machines.)
4. Both failed `admission`, on one to three machines that lost over two cores to their hosts. Does the fifth pass with 516 singers a machine? (F.)
5. It passed the checks of order, saving and admission. Does the whole peak, on one etcd group? (W.) At 516 singers a machine that needs 2,424 vCPUs, and a cluster has at most 2,048, so it has 770.
6. Testers' finds changed takeovers, shedding and seals after F. Does the fifth still pass those checks? (G.)

## All runs

"Before" is dc825b97 with the histograms of 9e56f2ad. C, D and E ran in that order on the same machines. Six more machines were started by mistake before the scripts were ready, and given back unused.

| | A | B | D | C | E | F | W | G |
|---|---|---|---|---|---|---|---|---|
| Build | Before | Before | Before | 73aaad73 | 84076d44 | 1619c2f2 | 1619c2f2, and two fixes of clients and the archive | 8785b51c |
| Machines, of those started | 33 of 33 | 43 of 54 | 43 of 54 | The same | The same | 63 of 92 | 203 of 254 | 63 of 80 |
| Mixers x cores | 30 x 2 | 80 x 1 | 80 x 1 | 80 x 1 | 80 x 1 | 120 x 1 | 400 x 1 | 120 x 1 |
| Singers | About 31,000 | 30,958 | 30,956 | 30,956 | 30,956 | 30,957 | 154,795 | 30,957 |
| Rooms refused | 0 | 0 | 0 | 0 | 0 | 0 | **106** | 0 |
| Millions of frames, all saved and read back | **Not read** | 274 | 274 | 274 | 274 | 274 | 1,256 | 274 |
| Changes of primary without a fault | Tens a second | 1,478 | 51 | 7 | 21 | 151 | 486 | 163 |
| Lag p99, ms; concealed, % | | **175; 1.38** | 147; 0.65 | 143; 0.58 | 146; 0.58 | 143; 0.54 | 144; 0.59 | 143; 0.61 |
| Gaps over 300 ms | | **70,914** | **4,874** | **1,612** | **1,413** | **4** | **18,084** | **5,931** |
| Command p99; across failovers, ms | | 808; **7,393** | 501; **2,652** | 577; 1,614 | 557; **2,624** | 497; 1,344 | **1,329; 3,231** | 465; **2,445** |
| Admission p99, ms | | 110 | 110 | 155 | 200 | 131 | 589 | 333 |
| Slowest take after its stop, s | | **156** | 30.5 | 9.5 | 9.6 | 9.2 | **87** | **92** |
| Reading back, to 90% of the machines, s | | 72 | 120 | 56 | 70 | 40 | 50 | 33 |
| Violations of `seek_position` | | **5,777** | 0 | 0 | **49** | 0 | **1,284** | **131** |
| Of `alignment` | | **7,522** | 0 | 0 | 0 | 0 | **1,781** | 0 |
| Of `admission` | | **6,030** | **33** | **22** | **136** | 0 | **2,224** | **168** |
| Of `mix_complete`; `concealment` | | **76; 22** | **13**; 0 | **4; 4** | **1**; 0 | **2**; 0 | **9**; 0 | 0; 0 |
| `timeliness` windows failed | | **363** of 1,503 | **235** of 1,502 | **225** of 1,506 | **229** of 1,496 | **102** of 2,256 | **876** of 7,577 | **93** of 2,256 |
| Late generator frames, % (over 0.1 is invalid) | | 1.40 | 0.37 | 0.14 | 0.25 | 0.05 | 0.20 | 0.21 |
| Servers' CPU, us a singer-frame | | 38.2 | 36.1 | 35.8 | 35.5 | 41.0 | 46.4 | 39.8 |

B, D and E also failed `store_isolation`, B and E `survivors`, and B `lag` and the time limits of `all_saved`. Apart from W's refusals, the violations of `admission` that were read are bitrates that fell behind a queueing tunnel.

G did not repeat F's pass. One machine, which lost about a core and whose mix threads ran twice as long as the others', has all of its violations of `seek_position` and `admission`, and 99% of its long gaps. Its admission p99 is not traced.

**The machines matter more than the build.** B against C looked like a gain of 200 times in false takeovers. The old build on C's machines (D) shows a gain of 2 to 7 times, and a third of the gaps.
On the same machines, the fixes did not change command latency or CPU time, and made admission slower. One run against two is too few to be sure of any of that. No change was measured alone here but the last in [Changes](#changes).

## Run A: a collapse without a fault

Four of 30 machines lost about two cores to their hosts. A tunnel queues for 100 to 1,000 ms above about 20,000 packets a second, and a machine sends 11,000 without any takeover.

| A second, from | 20 s | 60 s | 100 s | 140 s | 180 s | 240 s |
|---|---|---|---|---|---|---|
| Backups begun | 980 | 940 | 2,110 | 2,510 | 2,310 | 2,500 |
| Takeovers and handovers | 2 | 48 | 86 | 73 | 80 | 165 |
| etcd's `Range` calls | 171 | 1,919 | 6,412 | 6,952 | 12,020 | 13,200 |
| Joins | 10 | 157 | 727 | 855 | 2,673 | 6,470 |

Alarms tripled the traffic of the slow machines' clients, their rooms moved (to epoch 23 within 40 s), and each move put media on a tunnel that had been local. Commands timed out, the coordinators read etcd for each, and after the rack's loss the two remaining members stayed saturated.
It had not recovered after 500 s, when the run was ended with no history and its disks unexamined. This is probably what happened to [the first run of the whole peak](peak.md#the-whole-peak). The new build was not run on this shape.

The harness now spreads a rack's mixers over the hosts, with two mixers of one core on each. A mixer's death then moves 19,000 packets a second onto a tunnel instead of 51,000.

## Before: run D

| Phase | Machines | Half, s | 90% | Last | The last machine | Computing | Kernel | Waiting for disk | Stolen | Idle | Disk busy | Echoes over 20 ms | Longest stall, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| admitted | 40 | 11.99 | 12.05 | 12.06 | 14 | 16% | 21% | 0% | 6% | 56% | 3% | 0.3% | 1 |
| playing | 40 | 13.29 | 13.39 | 13.55 | 32 | 13% | 19% | 0% | 35% | 32% | 6% | 12.8% | 12 |
| stopped | 40 | 189.39 | 189.63 | 190.14 | 32 | 22% | 24% | 1% | 43% | 10% | 11% | 70.5% | 20 |
| sealed | 40 | 192.03 | 192.86 | 218.24 | 42 | 7% | 9% | 0% | 1% | 83% | 1% | 0.2% | 1 |
| read_back | 40 | 338.00 | 342.94 | 345.02 | 26 | 8% | 11% | 0% | 4% | 77% | 2% | 0.1% | 4 |
| gap at kill mixer:busiest | 1 | 0.15 | 0.15 | 0.15 | 42 | 19% | 25% | 0% | 3% | 53% | 3% | 0.4% | 1 |
| gap at pause mixer:2 | 1 | 0.14 | 0.14 | 0.14 | 5 | 15% | 24% | 0% | 1% | 59% | 2% | 0.0% | 2 |
| gap at kill rack:1 | 9 | 0.19 | 0.45 | 0.45 | 12 | 21% | 27% | 0% | 2% | 51% | 2% | 1.2% | 1 |

| Period | Seconds | Machines | Computing | Kernel | Waiting for disk | Stolen | Idle | Disk busy | Echoes over 20 ms | Longest stall, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| arrive | 0 to 13 | etcd's | 8% | 12% | 1% | 12% | 68% | 12% | 1.4% | 10 |
| arrive | 0 to 13 | the others | 15% | 20% | 0% | 8% | 57% | 3% | 1.0% | 22 |
| sing | 13 to 185 | etcd's | 3% | 6% | 0% | 3% | 88% | 4% | 4.3% | 14 |
| sing | 13 to 185 | the others | 20% | 24% | 0% | 7% | 49% | 3% | 3.7% | 32 |
| stop and seal | 185 to 193 | etcd's | 10% | 12% | 1% | 2% | 75% | 8% | 2.9% | 2 |
| stop and seal | 185 to 193 | the others | 23% | 26% | 0% | 6% | 44% | 4% | 6.4% | 20 |
| read back | 223 to 343 | etcd's | 6% | 9% | 0% | 14% | 71% | 5% | 2.2% | 33 |
| read back | 223 to 343 | the others | 7% | 10% | 0% | 5% | 78% | 2% | 1.4% | 30 |

| Threads: cores running; waiting for a core | arrive | sing | stop and seal | read back |
| --- | --- | --- | --- | --- |
| coordinator main | 5.10; 1.83 | 1.27; 0.87 | 7.96; 4.44 | 6.74; 0.71 |
| etcd etcd | 2.13; 0.25 | 0.92; 0.06 | 2.89; 0.19 | 1.52; 0.46 |
| harness clients | 35.61; 0.66 | 54.40; 0.62 | 36.89; 0.66 | 8.48; 0.30 |
| harness tap and probes | 1.02; 0.15 | 1.11; 0.19 | 1.12; 0.24 | 0.10; 0.01 |
| harness main | 0.51; 0.40 | 0.31; 0.58 | 0.28; 0.97 | 0.35; 0.15 |
| mixer main | 5.60; 9.21 | 3.62; 12.13 | 8.75; 19.18 | 0.97; 0.20 |
| mixer mix | 22.85; 0.53 | 35.06; 0.67 | 25.75; 0.54 | 0.07; 0.01 |
| mixer save | 1.45; 3.13 | 2.29; 6.41 | 2.05; 8.69 | 0.57; 0.10 |
| store disk | 1.77; 0.80 | 4.41; 1.82 | 20.62; 13.55 | 8.76; 1.11 |
| store main | 3.37; 1.69 | 4.01; 2.52 | 11.43; 6.87 | 5.14; 0.68 |

## After, on the same machines: run E

| Phase | Machines | Half, s | 90% | Last | The last machine | Computing | Kernel | Waiting for disk | Stolen | Idle | Disk busy | Echoes over 20 ms | Longest stall, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| admitted | 40 | 12.01 | 12.06 | 12.16 | 25 | 17% | 22% | 0% | 20% | 42% | 5% | 2.0% | 7 |
| playing | 40 | 13.35 | 13.51 | 13.62 | 21 | 18% | 23% | 0% | 5% | 54% | 3% | 0.3% | 2 |
| stopped | 40 | 189.26 | 189.48 | 189.61 | 3 | 22% | 28% | 0% | 1% | 49% | 5% | 0.4% | 1 |
| sealed | 40 | 191.71 | 192.36 | 193.11 | 31 | 20% | 22% | 0% | 2% | 55% | 3% | 11.1% | 1 |
| read_back | 40 | 288.40 | 292.63 | 295.12 | 5 | 8% | 13% | 0% | 8% | 70% | 3% | 0.2% | 9 |
| gap at kill mixer:busiest | 2 | 0.20 | 0.32 | 0.32 | 23 | 15% | 23% | 0% | 5% | 58% | 2% | 0.4% | 1 |
| gap at pause mixer:2 | 1 | 0.15 | 0.15 | 0.15 | 5 | 17% | 25% | 0% | 6% | 52% | 3% | 0.0% | 2 |
| gap at kill rack:1 | 8 | 0.16 | 0.23 | 0.23 | 11 | 19% | 26% | 0% | 23% | 32% | 7% | 6.1% | 3 |

| Period | Seconds | Machines | Computing | Kernel | Waiting for disk | Stolen | Idle | Disk busy | Echoes over 20 ms | Longest stall, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| arrive | 0 to 14 | etcd's | 8% | 11% | 1% | 3% | 77% | 9% | 13.4% | 2 |
| arrive | 0 to 14 | the others | 15% | 20% | 0% | 8% | 57% | 3% | 4.7% | 30 |
| sing | 14 to 185 | etcd's | 4% | 6% | 0% | 6% | 84% | 5% | 10.1% | 9 |
| sing | 14 to 185 | the others | 19% | 24% | 0% | 6% | 50% | 3% | 4.5% | 37 |
| stop and seal | 185 to 192 | etcd's | 8% | 11% | 1% | 10% | 71% | 9% | 0.3% | 8 |
| stop and seal | 185 to 192 | the others | 22% | 26% | 0% | 6% | 45% | 4% | 3.3% | 6 |
| read back | 223 to 293 | etcd's | 5% | 9% | 0% | 6% | 80% | 3% | 1.5% | 4 |
| read back | 223 to 293 | the others | 11% | 15% | 0% | 6% | 68% | 3% | 0.4% | 60 |

| Threads: cores running; waiting for a core | arrive | sing | stop and seal | read back |
| --- | --- | --- | --- | --- |
| coordinator main | 5.58; 2.00 | 1.18; 0.79 | 6.25; 3.63 | 10.05; 1.25 |
| etcd etcd | 2.03; 0.15 | 0.93; 0.06 | 2.10; 0.25 | 1.04; 0.10 |
| harness clients | 36.22; 0.68 | 53.18; 0.63 | 40.31; 0.67 | 12.36; 0.37 |
| harness tap and probes | 1.00; 0.20 | 1.09; 0.21 | 1.15; 0.23 | 0.10; 0.02 |
| harness main | 0.50; 0.58 | 0.31; 0.58 | 0.30; 0.78 | 0.35; 0.20 |
| mixer main | 6.12; 10.12 | 3.43; 11.29 | 7.50; 17.69 | 0.96; 0.30 |
| mixer mix | 23.31; 0.56 | 34.51; 0.66 | 27.62; 0.56 | 0.08; 0.01 |
| mixer save | 1.47; 3.89 | 2.35; 6.14 | 2.21; 8.25 | 0.55; 0.15 |
| store disk | 1.88; 1.11 | 4.16; 1.80 | 17.11; 10.51 | 15.03; 2.90 |
| store main | 3.35; 1.97 | 4.07; 2.49 | 9.94; 5.93 | 7.74; 1.46 |

## The whole peak: run W

| Phase | The limit, s | How it is counted | Measured, to 90% of the machines; to the last |
|---|---|---|---|
| Rooms arrive and play | 61.1 | The workload's 60 s, its 1 s of talk, and four requests | 61.5; 61.9 |
| A failover's gap | 0.08 | The median gap, which is mostly the silence that proves a death | 0.27; 0.27 |
| Stop | 20.5 | The workload sends 2,000 stops a second | 22.7; 24.7 |
| Stop and seal | 21.7 | That, and the 1.2 s that the median take needs in run F | 26.9; **45.7** |
| Read back twice | 29 | 830 GB over two hops, at the 144 MB/s that the median tunnel reached at most | 50; 53 |

Times in the next table count from the run's start, and the stops begin at 185 s. The last columns describe the last machine.

| Phase | Machines | Half, s | 90% | Last | The last machine | Computing | Kernel | Waiting for disk | Stolen | Idle | Disk busy | Echoes over 20 ms | Longest stall, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| admitted | 200 | 59.84 | 60.01 | 60.15 | 16 | 15% | 19% | 0% | 5% | 60% | 2% | 0.1% | 4 |
| playing | 200 | 61.20 | 61.49 | 61.90 | 19 | 14% | 20% | 0% | 4% | 62% | 3% | 3.2% | 2 |
| stopped | 200 | 205.69 | 207.71 | 209.74 | 131 | 18% | 22% | 0% | 10% | 50% | 5% | 1.7% | 5 |
| sealed | 200 | 210.53 | 211.92 | 230.71 | 4 | 11% | 18% | 0% | 15% | 56% | 0% | 4.7% | 5 |
| read_back | 200 | 290.56 | 293.63 | 297.27 | 145 | 11% | 15% | 2% | 2% | 71% | 13% | 0.2% | 5 |
| gap at kill mixer:busiest | 2 | 0.10 | 0.20 | 0.20 | 112 | 16% | 27% | 0% | 2% | 56% | 3% | 0.0% | 1 |
| gap at pause mixer:2 | 1 | 0.13 | 0.13 | 0.13 | 5 | 17% | 27% | 0% | 1% | 55% | 3% | 0.0% | 0 |
| gap at kill rack:1 | 9 | 0.14 | 0.27 | 0.27 | 9 | 17% | 26% | 0% | 27% | 29% | 5% | 41.9% | 5 |

| Period | Seconds | Machines | Computing | Kernel | Waiting for disk | Stolen | Idle | Disk busy | Echoes over 20 ms | Longest stall, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| arrive | 0 to 61 | etcd's | 13% | 14% | 1% | 1% | 71% | 13% | 1.3% | 2 |
| arrive | 0 to 61 | the others | 16% | 20% | 0% | 6% | 57% | 3% | 2.4% | 26 |
| sing | 61 to 185 | etcd's | 8% | 11% | 1% | 2% | 79% | 10% | 1.4% | 7 |
| sing | 61 to 185 | the others | 22% | 27% | 0% | 6% | 45% | 3% | 5.9% | 37 |
| stop and seal | 185 to 212 | etcd's | 16% | 14% | 1% | 2% | 67% | 12% | 6.1% | 4 |
| stop and seal | 185 to 212 | the others | 18% | 22% | 0% | 6% | 53% | 4% | 2.7% | 16 |
| read back | 244 to 294 | etcd's | 12% | 14% | 0% | 2% | 72% | 7% | 0.0% | 2 |
| read back | 244 to 294 | the others | 15% | 20% | 1% | 5% | 59% | 11% | 0.7% | 38 |

| Threads: cores running; waiting for a core | arrive | sing | stop and seal | read back |
| --- | --- | --- | --- | --- |
| coordinator main | 15.57; 5.52 | 7.70; 5.42 | 25.00; 9.76 | 64.16; 9.70 |
| etcd etcd | 3.88; 0.46 | 2.53; 0.17 | 4.66; 0.77 | 2.67; 0.66 |
| harness clients | 159.13; 3.57 | 271.09; 4.90 | 165.81; 3.95 | 70.55; 2.26 |
| harness tap and probes | 4.97; 0.74 | 5.49; 1.01 | 5.13; 0.79 | 0.45; 0.12 |
| harness main | 1.83; 2.11 | 1.38; 3.49 | 1.32; 2.64 | 1.38; 1.43 |
| mixer main | 28.63; 39.27 | 25.31; 71.32 | 32.35; 55.04 | 8.38; 2.49 |
| mixer mix | 108.39; 2.43 | 175.95; 3.33 | 118.22; 2.52 | 0.39; 0.04 |
| mixer save | 14.04; 19.44 | 18.60; 42.93 | 13.18; 25.24 | 7.01; 1.51 |
| store disk | 14.16; 4.81 | 26.04; 10.99 | 31.32; 13.93 | 106.51; 27.11 |
| store main | 43.63; 7.89 | 44.20; 14.85 | 48.58; 13.84 | 61.49; 11.22 |

| Calls: a second; p50; p99, at most, in ms | arrive | sing | stop and seal | read back |
| --- | --- | --- | --- | --- |
| coordinator coordinator_request GET /v1/rooms/{room_id}/takes |  |  | 2931; 250; 2000 |  |
| coordinator coordinator_request GET /v1/takes/{take_id}/frames |  |  |  | 29857; 50; 1000 |
| coordinator coordinator_request POST /v1/member/commands | 1076; 100; 1000 | 1134; 100; 5000 | 2011; 250; 5000 |  |
| coordinator coordinator_request POST /v1/member/join | 2578; 100; 1000 | 58; 100; 1000 | 5; 100; 250 |  |
| coordinator coordinator_request POST /v1/rooms | 680; 50; 1000 |  |  |  |
| coordinator rpc_served RelayedTransaction | 4221; 50; 250 | 2501; 50; 250 | 13856; 100; 2000 | 212; 50; 100 |
| etcd disk_wal_fsync_duration | 1511; 1; 2 | 815; 1; 2 | 1063; 1; 4 | 883; 1; 2 |
| etcd grpc_server_handling Range | 2001; 10; 250 | 673; 10; 500 | 5222; 250; 2500 | 5793; 10; 50 |
| etcd grpc_server_handling Txn | 261; 10; 250 | 162; 10; 250 | 277; 100; 2500 | 53; 5; 25 |
| mixer mixer_command | 1079; 50; 1000 | 1168; 100; 5000 | 3768; 250; 5000 |  |
| mixer rpc_served LinkSharesRequest | 15601; 1; 1 | 18165; 1; 2 | 13714; 1; 1 |  |
| mixer rpc_served PeerStatusRequest | 9527; 1; 1 | 9498; 1; 5 | 9420; 1; 2 | 1596; 1; 1 |
| store rpc_served AppendRequest | 92881; 1; 100 | 117142; 1; 2000 | 98055; 1; 100 | 16941; 1; 1 |
| store rpc_served PollChangesRequest | 6960; 1; 1 | 6712; 1; 1 | 7024; 1; 1 | 6883; 1; 1 |
| store rpc_served ReadCaptureFencesRequest | 18953; 1; 1 | 26433; 1; 1 | 19628; 1; 1 |  |
| store rpc_served SealRequest | 38; 250; 500 | 207; 250; inf | 1509; 500; 5000 |  |
| store rpc_served WriteCaptureFenceRequest | 123; 50; 100 | 427; 100; 5000 | 28; 50; 100 |  |

**Why the last were last.** Machine 4 lost 37% of its time to its host, and 83% of its echoes took over 20 ms. It has the last seal, the slowest take, 57% of the long gaps, and all but one violation of `seek_position`.
Its clients' congestion control cut their rate, and it recovers by only 1% per 100 ms, so they needed a minute to upload their backlog. The last machines of the other phases are not slower than the rest.

| Cores stolen from the machine | Under 0.25 | 0.25 to 0.5 | 0.5 to 1 | Over 1 |
|---|---|---|---|---|
| Machines | 71 | 64 | 41 | 24 |
| `timeliness` windows that failed | 133 of 2,652 | 89 of 2,379 | 174 of 1,515 | 442 of 882 |
| Gaps over 300 ms | 2,349 | 1,459 | 1,792 | 12,484 |

So stolen time explains half of the late windows and two thirds of the gaps. The rest is not traced. A room's mixers and its clients can be on different machines, and a tunnel can queue without stolen time.

**A command, by hop,** from 62 to 70 s, as the upper bounds of p50 and p99: the coordinator 100 and 1,000 ms, the mixer 100 and 500, the relay 50 and 100, etcd's transaction 10 and 25, and its sync 1 and 2. So a command waits mostly for the relay's batch, and for a core:
a mixer's control thread is runnable for three times as long as it runs, because a real-time mix thread shares its one core. **A save** takes 364 ms at the median, of which a store's append takes at most 1 ms (p99 100). The rest is the client's link and the filling of a chunk, which are not measured apart.

**The failures.**

- 106 rooms were refused, all within the first seconds ([MISS-510](bugs/bug-MISS-510-cold-cluster-refuses-rooms.md)).
- The final stops were slow, and some got 429 ([MISS-511](bugs/bug-MISS-511-final-stops-at-the-peak.md)).
- A mixer on machine 4 mixed an ended segment (WRONG-229).
- 1,780 violations of `alignment` are on one machine. In the one room that was fetched, every marker that the speaker lacks is of a frame whose bitrate was reduced (CHECK-11), as in run B's. The other is [a marker in a stretched frame](bugs/bug-WRONG-230-concealed-copy-of-a-marker.md). No marker was found over 0.81 ms off.
- The one violation of `concealment` that was read, in run B, is the checker's: a backup mixed a frame that had reached another mixer with an alarm, and the checker allows such a relay only to the primary.

## Changes

| Change | Its own gain |
|---|---|
| [Budgets of the coordinators](retry-budgets.md), [the path to etcd](etcd-path.md), [stalls of mixers](shared-stalls.md), [waves of stops](waves.md) | Measured on one machine, in those files |
| The later pages of a take's frames read no record from etcd | `Range` calls per page while reading back: 1.11 in B, 0.18 in C. At W's 30,000 pages a second, that saves 28,000 calls a second, twice what saturated etcd in run A |

## What stands in the way

1. **The machines.** An eighth of them lose over a core to their hosts, although a fifth of those started were left out. No timing check can pass on 200 of them.
2. **etcd in the final stops,** with two members of which one takes nearly all calls (MISS-511).
3. **Work per pair of nodes.** From a fifth to the whole, a store's main thread grew from 2.6 to 5.9 us a singer-frame. An append holds 195 frames instead of 270, many appends are probes, and mixers poll stores for fences 26,000 times a second. Placing a mixer's rooms on few groups would bound it; that is not built.
4. **The frame's cost.** At 7.59 million frames a second the servers ran on 297 cores: mix threads 176, the mixers' other threads 41, stores 71, coordinators 6 and etcd 2. That is 39 us a frame, stolen time and tunnels included, against 25.8 for full mixers on one quiet machine and [a calculated floor](frame-cost.md) of 7.7.
   The run had 400 mixer cores, not the 300 of the goal, because of the tunnels.

The runs took 805 core-hours, of which W took 425. Starting 254 machines, copying the programs and discarding the worst took over half of that.
