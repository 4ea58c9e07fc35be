# CHECK-5: promises that no run has covered (partly fixed)

## Found by

A review of the tests and published runs against the promises.

## Shards that could not merge

**How it showed.** In a run on 20 machines, 16 shards failed with "no tap file has the mix". It repeats with `scripts/rehearse-hosts` on four
hosts, if a room moves to another host's mixer and then loses the only coordinator.

**Cause.** A host stopped its tap as soon as it had read its own takes. A room that could not be closed still received that host's mixes.

**Fix.** Every shard stops its clients and waits for the others before it stops its tap. The tap then reads once more, 100 ms later.

**Test.** `HarnessTest.test_taps_cover_a_room_that_is_never_closed`. It waits 60 s for the unfinished take.

## Run once

`cluster_size_test` with 300 mixers and 11,865 rooms passed. A mixer had at most 19 connections and 1,608 heartbeats a second, and was 56
to 83% full.

## Not run or not changed here

- The size test with 1,000 mixers. Both large cases stay disabled, because they take minutes.
- A run with taps on several machines, and `drift` and `survivors` at that scale. Only network namespaces of one machine were available.
- The real fault scenarios as a set, on sockets or AF_XDP, which need idle cores; and the audit.
- A `capacity` search, the 10,000 store seeds and the batch of 8,000 seeds.
- `scripts/demo` and `scripts/test` on a machine without the packages.
- The simulator's etcd still has no stale reads, Raft log or CPU limit, and random seeds lose neither three mixers of a room nor a second disk.
- The Spin models are bounded, and combine only some faults in each case. Their headers list the cases.
- Tests of AF_XDP, taps, the CPU probe, network namespaces and IPv6 still skip themselves where those are unavailable.

These have no expected-failure test, because they are runs that were not made, and no failure is known.

## Fault scenarios on 680bfd3f

These ran once each, beside builds and other tests, so their timing is not that of idle cores. Time ran out before the others. The failures were not traced.
In `etcd-commit-timeouts`, 620 checks of commands failed, the first for a rejection without a cause.

| Scenario | Singers | Rooms hit | Longest gap, ms | Late mixes | Save p99, ms | Steal time | Result |
|---|---|---|---|---|---|---|---|
| `room-mixers-cut-off` | 974 | 205 | 560 | 0.088% | 2,271 | 0.44% | Failed `failover_gap` |
| `rolling-restart` | 1,926 | 165 | 20 | 0.137% | 2,286 | 0.38% | Failed `timeliness`, `command_order` |
| `room-mixers-cut-off-during-seeks` | 968 | 204 | 645 | 0.005% | 2,394 | 0.18% | Failed `failover_gap` |
| `etcd-commit-timeouts` | 1,181 | 0 | 0 | 0.000% | 552 | 0.70% | Failed `command_order` |
| `etcd-slow-commits` | 1,229 | 0 | 0 | 0.000% | 564 | 0.62% | Passed |
| `room-loses-all-mixers` | 957 | 201 | 6,740 | 0.000% | 3,640 | 0.42% | Passed |
| `client-device-changes` | 352 | 0 | 50 | 0.000% | 359 | 0.19% | Passed |
| `client-floods` | 2,343 | 0 | 0 | 0.046% | 552 | 0.13% | Passed |
| `client-relaunch` | 2,457 | 0 | 0 | 0.000% | 672 | 1.58% | Passed |
| `client-stalls` | 2,443 | 0 | 0 | 0.000% | 2,593 | 2.25% | Passed |
| `client-suspend` | 2,484 | 0 | 0 | 0.000% | 4,828 | 2.05% | Passed |
| `clients-vanish` | 1,950 | 0 | 0 | 0.051% | 548 | 1.80% | Passed |
| `etcd-elections` | 1,226 | 0 | 0 | 0.000% | 547 | 1.34% | Passed |
| `etcd-member-wipe` | 1,221 | 0 | 0 | 0.000% | 547 | 1.20% | Passed |
| `mixer-and-standby-kill` | 2,465 | 337 | 95 | 0.050% | 1,449 | 19.22% | Failed `command_order`, `admission` |
| `mixer-and-etcd-leader-kill` | 2,470 | 172 | 90 | 0.002% | 606 | 14.10% | Passed |

This is a record of runs and not a reproducible bug, so the known issues no longer list it.
