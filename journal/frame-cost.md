# Where a singer-frame's time goes

## The fixes of 0.3.0 cost nothing measurable

`reference` on 32 AMD EPYC vCPUs, three alternating runs each, with 0.06 to 2.2% steal time (measured):

| us per singer-frame | ab3e1213 | dc825b97 |
|---|---|---|
| All servers | 28.3, 25.7, 24.6 | 25.8, 25.2, 26.6 |
| Mixers | 22.6, 21.4, 20.4 | 21.4, 20.9, 22.1 |
| Stores | 3.7, 2.7, 2.6 | 2.7, 2.7, 2.8 |
| Coordinators and etcd | 2.0, 1.7, 1.6 | 1.7, 1.7, 1.7 |

With the later fixes, at c7734a6b, two mixers and 432 singers on four shared vCPUs of an Ice Lake Xeon took 49.1, 46.0 and 51.7 us, against 45.4, 47.3 and 55.4 at ab3e1213.
At full size on an oversold host, 25cde2b0 took 42.5, 37.9 and 39.2 us at 33, 13 and 25% steal time, and dc825b97 34.1, 37.5 and 36.9 at 22, 26 and 17%. That is 6% more in the median, and 3% more with the least steal time,
where the unchanged codec was itself 4% slower. All six runs were overloaded, so they show neither a regression nor its absence.

## By stage

`benchmarks/profile_run.py` sorts the samples of a whole run, with its openings, its crash and its seals, by their symbols. The only runs at full size, of dc825b97, met a host with 17 to 26% steal time.
So "Busy host" is measured, and "Quiet" is extrapolated: the run with the least steal time, scaled to each role's median above. That overstates the kernel, where a virtual CPU is most often descheduled.
The floors are calculated, from measurements on other CPUs where a link is given. All figures are in us per singer-frame.

| Stage | Busy host | Quiet | Floor | How the floor is counted |
|---|---|---|---|---|
| Receive | 2.1-2.7 | 1.5 | 0.6 | `recvmmsg` in a [hot loop](mixer-hot-path.md) |
| Decrypt; encrypt | 0.4-0.5; 0.3 | 0.3; 0.2 | 0.1; 0.1 | AES-GCM of one packet, with its keys in the cache |
| Decode; mix and limit; encode | 3.6-4.1; 2.5-2.8; 3.6-4.0 | 2.5; 1.7; 2.4 | 2.5 in all | [45,400 instructions](celt-latency.md) at 6 a cycle, less the 16% of seats in duets |
| Send; delivery over loopback | 5.2-6.1; 2.8-3.3 | 3.4; 1.8 | 2.7 in all | `sendmmsg` in the same hot loop |
| Protocol, with its prefetches and copies | 4.0-4.8 | 2.9 | 0.7 | Parsing, scheduling and one copy each way |
| Heartbeats, without their datagrams | 0.2 | 0.1 | Under 0.1 | 11 peers every 15 ms, shared by 600 singers |
| Sleeping and waking | 1.2-1.9 | 0.8 | 0 | A thread that polls |
| Writer: chunks; TLS; kernel | 0.7-0.9; 0.3; 0.6-0.7 | 0.6; 0.2; 0.4 | 0.1; 0.1; 0.2 | [One copy, and 508 bytes](saving-path.md) encrypted and sent |
| Control thread | 3.1-4.2 | 2.6 | 0 | It has no work per frame |
| **Mixer** | **30-37** | **21.4** | **7.2** | |
| Stores: sockets and wake-ups; TLS | 1.0-1.2; 0.2 | 0.6; 0.1 | 0.1; 0.1 | 508 bytes copied and decrypted |
| Stores: writing and syncing | 0.5-1.3 | 0.3 | 0.1 | [`O_DIRECT`](take-store-cost.md) |
| Stores: index | 0.7-0.8 | 0.5 | Under 0.1 | One key per chunk of 74 frames and replica, at an assumed 1 us |
| Stores: reading and hashing | 0.3-0.4 | 0.2 | 0.1 | One SHA-256 of 170 bytes |
| Stores: copies, allocation and the rest | 1.4-1.7 | 1.0 | 0 | |
| Coordinators; etcd | 1.4-2.1; 2.0-3.1 | 0.7; 0.9 | 0 | They have no work per frame |
| **All servers** | **39-46** | **25.8** | **7.7** | |

The samples' sum exceeds the harness's figure for those runs, 34 to 37 us, probably because the guest's CPU clocks leave stolen time out, and because the harness counts about 7% more frames.

## What was tried

No stage has over a sixth of the time, and no function of the project over 4%. No change to the frame path was kept.

The engine was built as shared libraries, between which one process alternated in every call: 750 members in the reference room sizes, 32 lanes a call, on an Ice Lake Xeon.
Each figure is the median ratio to GCC 12 with today's flags, in one run. An earlier series on the loaded machine agreed, but there a copy of the same library differed by up to 8%.

| Build | AVX-512 | AVX2 | Packets that differ |
|---|---|---|---|
| The same library again | 1.004 | 1.010 | None |
| Profile-guided, trained with AVX-512 on both room mixes | 1.010 | 1.010, untrained | None |
| Link-time optimization | 1.009 | 0.984 | None |
| Clang 19 | 1.014 | 1.047 | 0.15% |

**Wrong guess:** that a profile would help. The kernels are inlined and unrolled by hand, and have few branches that depend on data.

| Other option | Result |
|---|---|
| 1,024 blocks in glibc's thread cache, and no fast bins | `store_benchmark cost 600`, one pair at the same time: stores 3.44 to 3.35 us, writer 1.44 to 1.40. Servers have a [block cache](block-cache.md) for that already |
| Sharing an encoding between listeners | It exists for members who are not heard. Each singer's mix differs from all others |
| Keeping a packet instead of its parsed frame for concealment | Not built. It saves at most 2.5% of the engine without loss, by the profile, and adds a parse per loss to the case that sets the price |
| Fewer copies in a store | Not built. All of them take 0.2 us, under 1% of the total |

## What stands in the way

1,000 singers per provisioned core of 12 mixers need a price of 13 us. The kernel's 7.5 us and the codec's 6.6 exceed that before any other work.
[AF_XDP](af-xdp.md) removes part of the first. The largest gaps that are the project's own are the control thread, at 2.6 us, and the protocol's cache misses, at 2.2 above their floor.

On separate machines, a mixer sends about 210 append requests a second, of which 60 to 100 carry chunks (calculated from 20 sends a second). The others are probes of the stores that its own and its standby rooms need.
Its 12 peers get 800 heartbeats a second. Both rates guard a failover's timing or a room's health, so they were left.
