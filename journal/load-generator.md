# One load driver for real and simulated runs

## Problem

The checks need the same history from real processes and from the simulator. On real processes the
clients must also be punctual, and cheap enough to share a machine with the servers. The aim was 1,000
clients per core.

## Choices

- **One driver.** Rooms, commands and faults are coroutines on a `Testbed`, which is either threads and
  sockets or the simulator. This paid off at once: a room that got stuck on real processes when its
  creation met a stall was reproduced in the simulator, within six runs, by a 250 ms pause.
- **Polling.** A sleep and wake-up cost 45 us of CPU on our virtual machine (measured), and a client
  has about four timers a frame. So each thread wakes every 500 us, reads its sockets and runs a timer
  wheel. Kernel timestamps keep the mixers' departure times exact. Each emulated hop gains up to 0.5 ms,
  which counts against the system.
- **Targets from the clients' view.** `mixer:busiest` comes from the placements that members were told,
  so it works while the coordinators are down.

## What failed

- **Congestion collapse.** The first version read one datagram per socket and pass. A thread that fell
  behind starved its clients of acknowledgements; they sent to all three mixers and resent, which
  lengthened the next pass. A 30 s run was still going after 8 minutes, at 16 GB. Sockets are now
  drained, and a thread that is 2 s behind ends the run as invalid. Applying that limit to the control
  thread too was a second mistake: runs hung whenever the cluster took over 2 s to start.
- **1,000 clients per core is missed.** The measured cost is 33 to 35 us per datagram sent, or about 550
  clients per core. The profile is flat: 44% kernel, 37% our code with no function above 3%, 9% OpenSSL,
  8% libc. Huge pages for the heap gave 32.5 us against 33.3 and 35.3, within noise, and were not adopted.
- **800 clients per thread** left 0.9 to 9% of frames late in three runs of `steady`. With 350, and 10
  audio rooms instead of 16, two of three runs were valid; the third had 11% steal time.
- **Pinning whenever two cores were left.** Six mixers on eight cores left one thread for 330 clients,
  and all such runs were invalid. Mixers are now pinned only if they take at most half the cores.
- **Spinning does not cure steal time.** With the machine busy, a lone 1 ms timer on an otherwise idle
  core was 2 to 7 ms late at p99 when sleeping, and mostly 3 to 10 ms when spinning.

## Judging random seeds

The first 200 seeds had 69 failures. Many were real: gaps above 300 ms, frames that arrived in time but
were not mixed, and commands that waited 2 s for a dead etcd member. Those seeds are in
`workloads/regressions/`. Two kinds were errors of the test, and the runner changed for them. The
checker did not.

- `survivors` and `store_isolation` allow 0.2 points of concealment, which in three rooms is one frame,
  and a median over a few pairs of members jumps between their links. They now pool the whole batch.
- A command can take three etcd commits, so its 2 s limit cannot hold when a fault adds over 650 ms to
  each. Such latencies are printed apart (1,073 of them in 200 seeds, p99 8.0 s). Order, outcomes and
  announced positions are still judged. `etcd-commit-timeouts.toml` keeps the original 2.5 s scenario, and
  its test asserts that latency is its only violation.
