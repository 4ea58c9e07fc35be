# Slow commands in a full cluster

All figures are measured on 32 Zen 3 vCPUs, one run per row, with `reference.toml` unless stated.

## Problem

Mixes held at 900 seats, but from about 830 the commands took 1.4 to 3.4 s at p99, and 8.6 s with AF_XDP. That kept the default at 740 ([worst-case-overload.md](worst-case-overload.md)).

## Trace

A temporary build logged each command's and each write's phases, and a script read every thread's `schedstat` each second. With 860 seats, at d9124fa9:

| Time, s | What happens | Slowest command, ms | Mean commit; consent, ms | Control thread, % running; waiting | Stores, cores | etcd, cores running; waiting |
|---|---|---|---|---|---|---|
| 0 to 11 | Rooms open | 433 | 20; 3 | 9; 16 | 0.6 | 0.6; 0.9 |
| 30 | The crash | 493 | 52; 18 | 8; 36 | 0.8 | 0.5; 0.8 |
| 60 | 2,000 rooms stop a second | 1,312 | 93; 30 | 16; 61 | 2.1 | 0.8; 1.7 |
| 61 | | 1,155 | 86; 70 | 16; 62 | 3.0 | 0.9; 1.7 |
| 63 to 66 | Takes are sealed, and rooms close | 2,532 | 344 to 593 | 13; 42 | 2.4 to 3.4 | 0.8 to 1.2; 1.0 to 2.2 |

Over half of a run's samples of latency are its last stops and closes, so they decide the p99. There were three causes.

1. **Slowness was taken for failure.** The control thread gets what the mix thread leaves, so an iteration of its loop took about 17 ms (calculated), and a call two of them. Each call was copied through two coordinators after 20 ms,
   and a consent timed out after 60 ms. In second 61, 276 of 1,088 consents failed, and 457 commits were rewrites.
2. **A store refused seals above 256.** The mixer then asked another replica, which had not hashed the take while it was recorded, and read all of it again. A run had 1,600 to 2,000 failed seals for 2,300 takes.
3. **The test bed starved etcd.** A real-time client thread wakes on its own core and preempts etcd there, even while other cores are idle. With AF_XDP and 1,000 seats, the three members ran on 0.5 cores and waited for 1.7,
   beside 3.5 idle ones. Commits took 2.6 s while the rooms opened, and the command p99 was 19 s.

**Wrong guesses.** The takeovers and the opening are not slow with sockets. The disk is a lesser cause: on tmpfs the p99 fell from 1,905 to 527 ms, but that was also the fourth run in its machine, and the first pays for untouched memory.
Profiles of the control thread and the stores were flat, so no cheaper code was tried. Runs on a shared machine had 3 to 55% steal time, and showed nothing.

## Changes

| Change | Where |
|---|---|
| A call to a peer whose replies have just been slow waits twice that round trip before it is copied, and its timeout grows alike, by at most 100 ms | `RelayTransport` |
| A seal waits up to 4 s for its turn at the store | `Sealer` |
| When a run fills the machine, etcd and the coordinators get a fifth of the shared cores, the clients the others, and the stores run anywhere at nice 10 | The harness. It is no gain of the product |
| A mixer with one mix thread starts two writes per iteration, not four | `WritePacer` |

With 830 seats, and without the last change:

| Changes | Command p99, ms | Failed consents in the stops | Failed seals | CPU s of stores, coordinators, etcd | Late windows |
|---|---|---|---|---|---|
| The harness's alone | 1,032 | 155 | 1,601 | 69, 18, 22 | 6 |
| The first two alone | 310 | 1 | 0 | 65, 17, 23 | 0 |
| All three, as the first run in its machine | 202 | 0 | 0 | 77, 16, 21 | 1 |
| All three, under `perf` and with 1.1% steal time | 769 | Not recorded | Not recorded | 71, 19, 24 | 1 |

The first two act in different seconds, so they were not run apart. The first takes the rewrites of seconds 60 and 61 from 177 to 22. The second takes the stores' CPU time after the stop from 26 s to about 21, and the finish p99 from 5.7 to 4.5 s.
The harness's change takes the mean commit of the closes from 119 ms to 32. With AF_XDP and 880 seats, no command of the opening took over 190 ms.

The last change, on `worst-case.toml` in the standard profile with 810 seats. A mix thread's cost varies between runs by more than the change gains:

| Writes per iteration | Busiest mix thread in the stops, % | Mean consent, ms | Rewrites | Command p99, ms | Result |
|---|---|---|---|---|---|
| 4 | 78 | 61 | 38 | 557 | One window 1.07% late, at the onset of loss |
| 4 | 83 | 49 | 44 | 913 | Passed |
| 2 | 73 | 36 | 0 | 330 | Passed |
| 2 | 68 | 32 | 0 | 208 | Passed |
| 2 | 87 | 83 | 145 | 1,498 | Failed by that latency, and one window 0.83% late |

So its gain is not shown. It stays because it halves an iteration by construction. Mixers with more cores keep four, with which the control plane's peak was measured.

## The price

| Workload | Seats | Singers per mixer core; server core | Command p99, ms | Result |
|---|---|---|---|---|
| Reference | 830 | 683; 557 to 565 | 202 to 769 | One of three passed; the others had one late window |
| Reference | 810 | 663; 541, 552 | 176, 498 | One of two passed; the other had two late windows |
| Worst case | 860, before the changes | 553; 483 | 202 | One late window |
| Worst case | 820 | 525; 451 | 2,614 | Failed by that latency, with a mix thread at 85% |
| Worst case | 810 | 520; 453 | 208 to 1,498 | Three of five passed |
| Reference, AF_XDP | 880 | 724; 553 | 5,489 | The clients filled their 16 cores in the stops, sent 297,000 frames late, and caused 2,273 false takeovers |
| Reference, AF_XDP | 810 | 663; 554 | 114 | Passed |

810 seats would give 1.5 times the release's singers per mixer core, but the worst case does not pass there reliably. An overhead of 12.2 us, or 770 seats, was the default for 50 minutes.
Before the last runs the rule was fixed that one more failure would undo it, and that a failure with AF_XDP would end its discount of an eighth. Both happened:

| Workload | Seats | Singers | Command p99, ms | Result |
|---|---|---|---|---|
| Reference | 830 | 684; 562 | 379 | Two windows 0.10 and 0.12% late. The mix thread was kept from polling for 11 ms in one |
| Worst case | 770; 730 by a slow calibration | 495; 438, and 468; 413 | 272, 348 | Passed twice |
| Worst case | 770 | 492; 430, and 493; 434 | 440, 412 | One window 0.27% late; one 0.15% |
| Reference, AF_XDP | 800 | 660; 545 | 481 | One window 0.11% late |
| Worst case; with AF_XDP | 740 | 473; 417, and 476; 419 | 254, 120 | Passed once each |

**The overhead is 13 us again, on both paths.** [The manual](../docs/performance.md) has the final runs.

**Late windows now set the limit, and they are not traced.** There are two kinds. Those of 0.1 to 0.3% come with stalls of a few ms by the host, and failed `reference` at 740 seats too, so fewer seats
may not buy much. A fuller thread needs longer to catch up: the release passed with 15 ms of stalls on one core. Those of 0.8 to 1.9%, at 810 seats and more, had no stall in the three runs that printed the probes, and hardly a false takeover,
so the thread ran but was behind for 100 to 200 ms. A build that logged saturated periods met none of them in four runs.

## Not built

| Option | Why not |
|---|---|
| A rate limit on seals | Members wait 3 s for their take and then poll the list, which costs more than the seals |
| Writes per iteration that follow the iteration's length | With thousands of rooms, maintenance rounds make it long, and the writes would starve |
| Adding the consent's latency to a position's lead | It widens the time between consent and announcement, in which a crash makes a command late |
| Waking the mix thread every 2 ms instead of 1 | At most 3% of its time (calculated), for 1 ms of lag |
