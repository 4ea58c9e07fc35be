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
