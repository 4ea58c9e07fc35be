# Injecting faults into real processes

## Problem

The fault tests need silent deaths, one-way partitions, hung threads and clock jumps on real
processes, on a developer's machine and in CI, without fault hooks in the product.

## Options

| Option | Verdict |
|---|---|
| Network namespaces and packet filters | Most faithful, but need privileges. Not built |
| An `LD_PRELOAD` shim | Runs the real binary, but must imitate stalls beneath edge-triggered epoll, and does not reach etcd, which makes its own system calls. Not built |
| Decorating `Transport` | Skips the real reconnection and silence detection, which a partition should test. Not built |
| Decorating the byte stream and the UDP socket, in a harness-only program | Chosen. One decorator covers node links and etcd calls |

SIGKILL is not a silent death: the kernel resets the TCP connections and answers datagrams with ICMP
errors. A kill is therefore a SIGSTOP that is never continued.

etcd members reach each other through a proxy, but only in workloads that partition a coordinator.
All members advertise one address to all others, so the proxy finds the caller by matching the source
port to a process in `/proc`.

## What running on real processes found

- The mix thread read its sockets, then the clock, then mixed. Preempted between the first two, it
  would conceal frames that had arrived in time. On an oversubscribed machine the checker reported a
  frame that arrived 2.6 ms before its deadline and was not mixed; the simulator has no preemption.
  The driver now reads again if 500 us have passed.
- After an etcd outage, the client failed every pending call once its probe succeeded, also writes
  sent after the member had recovered. The contract tests failed on the first write after start-up.
- OpenSSL's server refuses a pre-shared key if `SSL_VERIFY_PEER` is set without a session context,
  and its client fails if one is set. Dropping the flag would let any server with a certificate pass
  as a node, so it is set on client sessions only, and a test presents a certificate.

## The first round of scenarios

Measured on shared 8-core AMD EPYC virtual machines, one run each, as
`cuckoo-harness run workloads/faults/NAME.toml --set cluster.thread_seat_limit=80`. Six mixers are
then at their admission limit with 125 rooms, but far from their CPU limit.

| Scenario | Longest gap | Result |
|---|---|---|
| `mixer-kill`, `mixer-second-kill`, `mixer-and-standby-kill`, `rack-loss` | 90 to 92 ms | Passed |
| `mixer-kill-during-seeks`, `-with-clock-jumps`, `-with-rebind` | 90 to 105 ms | Passed |
| `mixer-cut-from-etcd`, `-from-servers` | 20, 30 ms | Passed |
| `mixer-cut-from-clients`, `-one-way` | 200, 220 ms | Passed |
| `overload` | 90 ms | Passed: 329 of 330 seats filled, 131 rooms refused, all answered within 100 ms |
| `room-loses-all-mixers` | 6.8 s for those rooms | Passed |
| `stores-full` | 90 ms | Passed |
| `etcd-member-wipe`, `etcd-slow-commits`, `client-relaunch`, `client-device-changes`, `store-corruption`, `store-old-disk`, `store-unreachable` | | Passed |
| `clients-vanish`, `store-slow` | | Failed `timeliness` only, at 7% and 10% steal time |
| `mixer-thread-hang`, `mixer-and-etcd-leader-kill`, `mixer-kill-without-etcd`, `mixer-cut-from-stores` | 20 to 100 ms | Invalid; failed `timeliness` only |
| `client-floods`, `client-stalls`, `client-suspend`, `etcd-elections`, `power-loss`, `store-wipe-then-kill` | | Invalid; failed at most `timeliness` |
| `mixer-freeze` | 100 ms | Invalid; failed `timeliness`, `survivors`, and `concealment` once |
| `rolling-restart` | 40 ms | Invalid; four gaps just above its 40 ms limit |
| `etcd-commit-timeouts` | | Invalid; failed `timeliness` and, by design, command latency |

With two mixers of 530 seats and rooms of two, `mixer-kill` moves 132 rooms. Of three seeds, one passed
with a longest gap of 105 ms, and two were invalid, with 100 and 190 ms.

| Workload | Figures | Result |
|---|---|---|
| `wired`, two runs | Lag p99 66 and 77 ms; alignment within 0.29 ms. Median lag fell by 2 to 4 ms over the song; with `steering = false` it rose by up to 30 ms | Invalid at 6% steal time; failed `timeliness`, and the 77 ms run `lag` |
| `lossy`, two runs | Lag p99 175 ms, 3.2% concealed | Failed `timeliness` only; one invalid |
| `steady`, three runs on 32 cores | 56.1, 56.8 and 57.5 us of server CPU per singer-frame; lag p99 148 ms, 0.8% concealed | Two passed; one failed `timeliness` in one window, at 0.106% |

## Scenarios on full mixers

With a [punctual load generator](load-generator.md#making-it-punctual), six mixers run at their calibrated limit on 13 cores:
about 2,000 singers, and 135 or more rooms on the mixer that is hit.

**Rooms flapped, and no check said so.** The simulated `mixer-cut-from-stores` had 82 takeovers for 12 rooms hit: the mixer
that was cut off advertised free seats, so its peers kept moving rooms back to it. It now offers none while it refuses rooms or hears
no member, which leaves 12. The delay before a move rose from 2 to 3.5 s, because a mixer needs 2.5 s to notice that its clients are
gone. Workloads can now limit takeovers per room and reconnects per client.

That limit then failed in three scenarios, because [rooms moved between unequal mixers](slow-mixers.md#rooms-that-moved-between-unequal-mixers).

Runs before the first full one, on changing code:

| Seats per mixer | Runs | Not passed |
|---|---|---|
| 480 | 23 | `overload`: answers took up to 1.66 s, before admission got a deadline and became one commit; also 0.109% late. `store-fault-during-move` and `stores-slow`: one stall of one mixer, of 26 and 13 ms. `etcd-commit-timeouts`: command latency, as expected |
| Calibrated | 6 | `mixer-cut-from-clients`: one mixer up to 35 ms late, before the fault. `mixer-kill-without-etcd`: invalid, no check failed. `mixer-cut-from-servers` and `mixer-and-etcd-leader-kill`: invalid and failing, at 9% and 7% steal time |

The first full run, at a9a44f0, passed 34 of 43 scenarios. These are its timing failures; each core's steal time was sampled every 100 ms:

| Scenario | Latest mix | Evidence |
|---|---|---|
| `mixer-cut-from-etcd` | 9.9 ms | Two mixers in the last window, at 3.4% steal time. Cause not established |
| `mixer-cut-from-servers` | 10.2 ms | 4.5% steal time, with 25 samples of about 20 ms. The load generator was up to 129 ms late |
| `mixer-kill-during-seeks` | 11.4 ms | One stall of one mixer, 3 s before the fault. Too short for the sampling to attribute |
| `stores-down`, `stores-full` | 14.4, 10.8 ms | They ran at once on separate cores, at 5.3% steal time, and all six mixers were late in the same 20 s. Both cleared their backlog within 2 s |
| `store-wipe-then-kill` | 13.3 ms | One window, before the first fault, at 9.5% steal time |

`stores-down` and `stores-full` were late at the same time into their outages, so the outage itself could have been the
cause. Each was run once more, 50 s apart, at 0.7 and 0.8% steal time. Both passed, which points to the host.

## The second full run

Fourteen rehearsals ran on changing code, after the [fixes for slow and unequal mixers](slow-mixers.md). Eleven passed. Three were invalid and failed
`timeliness`, at 2.7 to 8.5% steal time: `mixer-slow`, `mixer-second-kill` and `overload`. In that `overload` run, no request was answered for about 0.3 s,
and the slowest answer took 1.25 s. The cause was not found.

[The full run](#results-of-release-010) passed 40 of 44. Only each run's total steal time was recorded, so no measured stall explains its two misses.

| Scenario | Latest mix | Evidence |
|---|---|---|
| `client-stalls` | 15.4 ms | One mixer in one window. Its mixes at 11.27 s were late together, as after a single stall. 1.5% steal time |
| `mixer-cut-from-clients` | 17.5 ms | At least three mixers in the first 10 s, before the fault, which points to the host. 7.2% steal time |

## Results of release 0.1.0

These runs predate the [stricter checks](strict-checks.md) and [backup mixing](backup-mixing.md).

Measured at commit `297c4aa`, one run each, on 13 cores of a shared AMD EPYC virtual machine whose other
cores were busy. Mixers use their calibrated seat limit. **40 of 44 scenarios passed.** One more,
`etcd-commit-timeouts`, misses only the command latency that its 2.5 s commits rule out.

| Scenario | Singers | Rooms hit | Longest gap, ms | Late mixes, worst 10 s | Save p99, ms | Steal time | Result |
|---|---|---|---|---|---|---|---|
| `admission-resumes` | 1,079 | 0 | 0 | 0.000% | 330 | 0.52% | Passed |
| `client-device-changes` | 308 | 0 | 0 | 0.000% | 338 | 3.12% | Passed |
| `client-floods` | 2,044 | 0 | 0 | 0.000% | 329 | 4.09% | Invalid |
| `client-relaunch` | 2,021 | 0 | 0 | 0.003% | 350 | 7.34% | Passed |
| `client-stalls` | 2,048 | 0 | 0 | 0.116% | 2,447 | 1.47% | Failed `timeliness`, `admission` |
| `client-suspend` | 2,173 | 0 | 0 | 0.074% | 4,628 | 1.06% | Passed |
| `clients-vanish` | 1,734 | 0 | 0 | 0.000% | 329 | 0.61% | Passed |
| `etcd-commit-timeouts` | 1,044 | 0 | 0 | 0.083% | 332 | 7.42% | Passed, apart from the expected command latency |
| `etcd-elections` | 1,030 | 0 | 0 | 0.000% | 325 | 0.44% | Passed |
| `etcd-member-wipe` | 1,028 | 0 | 0 | 0.000% | 326 | 0.37% | Passed |
| `etcd-slow-commits` | 1,046 | 0 | 0 | 0.010% | 328 | 2.31% | Passed |
| `mixer-and-etcd-leader-kill` | 2,017 | 149 | 90 | 0.000% | 330 | 1.99% | Passed |
| `mixer-and-standby-kill` | 2,107 | 290 | 90 | 0.003% | 336 | 6.72% | Passed |
| `mixer-cut-from-clients` | 2,125 | 150 | 160 | 0.180% | 335 | 7.17% | Failed `timeliness`, `admission` |
| `mixer-cut-from-etcd` | 2,134 | 152 | 10 | 0.089% | 349 | 14.17% | Passed |
| `mixer-cut-from-servers` | 2,113 | 146 | 20 | 0.002% | 748 | 2.98% | Passed |
| `mixer-cut-from-stores` | 2,134 | 147 | 10 | 0.000% | 1,935 | 3.48% | Passed |
| `mixer-cut-one-way` | 2,180 | 144 | 180 | 0.011% | 344 | 7.56% | Passed |
| `mixer-false-takeover` | 2,057 | 145 | 90 | 0.000% | 330 | 4.45% | Passed |
| `mixer-freeze` | 2,215 | 160 | 90 | 0.000% | 331 | 0.71% | Passed |
| `mixer-kill` | 2,114 | 138 | 90 | 0.000% | 330 | 0.16% | Passed |
| `mixer-kill-during-seeks` | 2,142 | 145 | 90 | 0.000% | 334 | 0.30% | Passed |
| `mixer-kill-with-clock-jumps` | 2,037 | 142 | 90 | 0.000% | 331 | 0.52% | Passed |
| `mixer-kill-with-rebind` | 2,206 | 153 | 95 | 0.004% | 333 | 2.95% | Passed |
| `mixer-kill-without-etcd` | 2,224 | 154 | 90 | 0.000% | 332 | 1.78% | Passed |
| `mixer-second-kill` | 2,147 | 178 | 95 | 0.000% | 346 | 3.88% | Passed |
| `mixer-slow` | 2,129 | 150 | 150 | 0.050% | 332 | 2.54% | Passed |
| `mixer-thread-hang` | 2,048 | 296 | 90 | 0.036% | 334 | 0.83% | Passed |
| `overload` | 2,138 | 133 | 95 | 0.000% | 332 | 0.67% | Passed |
| `power-loss` | 548 | 218 | 6,920 | 0.000% | 6,492 | 3.91% | Passed |
| `rack-loss` | 2,083 | 266 | 90 | 0.000% | 352 | 0.93% | Passed |
| `rolling-restart` | 1,607 | 138 | 20 | 0.072% | 332 | 4.88% | Passed |
| `room-loses-all-mixers` | 841 | 169 | 6,687 | 0.000% | 2,995 | 4.47% | Passed |
| `store-corruption` | 509 | 0 | 0 | 0.000% | 327 | 0.32% | Passed |
| `store-fault-during-failover` | 503 | 71 | 90 | 0.000% | 329 | 0.32% | Passed |
| `store-fault-during-move` | 524 | 0 | 0 | 0.003% | 333 | 4.52% | Passed |
| `store-fault-during-repair` | 548 | 0 | 0 | 0.014% | 334 | 2.80% | Passed |
| `store-old-disk` | 518 | 0 | 0 | 0.000% | 330 | 0.25% | Passed |
| `store-slow` | 548 | 0 | 0 | 0.000% | 6,533 | 0.26% | Passed |
| `store-unreachable` | 499 | 0 | 0 | 0.000% | 329 | 0.52% | Passed |
| `store-wipe-then-kill` | 483 | 0 | 0 | 0.095% | 330 | 6.54% | Passed |
| `stores-down` | 445 | 61 | 90 | 0.025% | 119,603 | 4.61% | Passed |
| `stores-full` | 539 | 74 | 90 | 0.010% | 119,439 | 4.54% | Passed |
| `stores-slow` | 395 | 52 | 90 | 0.050% | 120,586 | 4.35% | Passed |

Gaps of seconds are those of rooms that lost all their mixers. On a full cluster, any failure also fails `admission`.
No run failed a check on gaps, saved frames or the order of stamps.

- **`timeliness`** allows 0.1%, which one stall of about 20 ms exceeds. Host stalls were not measured in these runs, so the
  cause of the two misses is not established. [The section above](#the-second-full-run) has both.
- **`client-floods`** failed no check, but the load generator sent 0.2% of its frames late. It was repeated once, and passed.
- **`rolling-restart`** had 763 handovers, with a median gap of 0.01 ms and a p99 of 10 ms.
- **`overload`** filled 2,138 of 2,142 seats and refused 859 rooms. The slowest answer took 981 ms, against a limit of 1 s.
- **`room-mixers-cut-off`**, the 45th scenario, passed at commit `8430024` with 854 singers. Rooms that were placed again had
  gaps of up to 485 ms.

One run each at commit `688bfb3`, on 13 cores:

| Workload | Figures | Result |
|---|---|---|
| `wired` | Lag p99 59 ms, 0.05% concealed, alignment within 0.31 ms, save p99 288 ms | Passed |
| `lossy` | Lag p99 164 ms, 3.1% concealed, save p99 344 ms | Passed |

With `steering = false`, on an earlier build, the median lag of `wired` rose by up to 30 ms over the song. With
steering it fell by 2 to 4 ms.

`steady` and `reference` are under [performance](../docs/performance.md).
