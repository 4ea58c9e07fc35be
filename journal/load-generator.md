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
  has about four timers a frame. So each thread wakes at a fixed interval, reads its sockets and runs a timer
  wheel. Kernel timestamps keep the mixers' departure times exact.
- **Targets from the clients' view.** `mixer:busiest` comes from the placements that members were told,
  so it works while the coordinators are down.

## What failed in the first version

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

## Making it punctual

Many runs were invalid, and we blamed steal time. That was mostly wrong. With 19 other cores compiling, six
`SCHED_FIFO` threads that woke every 500 us for 40 s were over 5 ms late twice in all, and over 2 ms late 3 to 11
times each. Six that spun at normal priority were over 2 ms late 23 to 90 times each. The causes were in the guest:

| Cause | Evidence (measured) | Change |
|---|---|---|
| Stores and etcd took the threads' cores | etcd alone uses 20 CPU seconds to open and close 460 rooms | `SCHED_FIFO`. The kernel keeps such threads on different cores, so they are not pinned |
| The history's page faults | A first touch costs 2.7 us for a small page, and 9 ms for a huge page that the host has not backed | Each thread faults in its heap before the start |
| A frame's lateness was the sum of two timers', and a room of audio clients encodes all at once | | Clients run on a clock that shows each timer's due time, so a late capture is absorbed by the link's delay. Departures have their own wheel, which runs first when a pass is late |
| Rooms were dealt out in turn, although an audio client costs 30 others | | The least loaded thread gets the next room |
| A resumed app's 300 overdue frames were all planned for one instant, but released one per 0.5 ms | `client-suspend` was never valid | They are planned at that pace, and still count |

With 1,670 singers and four mixers on 13 cores, 7.3% of frames were late before (at most 152 ms), and none after
(3.2 ms); one run each. These changes were not measured one by one. The rule is unchanged: the true time after
`sendto`, against capture plus link delay. Lag and concealment now match the simulator's for the same
workload: p99 148.8 against 147.0 ms, and 1.03 against 1.01%.

The threads first used the mix threads' policy, which gives up `SCHED_FIFO` when a thread is over 90% busy.
Two runs of over 5,000 singers then ended with a thread 2 s behind. We could not reproduce that on 13 cores; our
guess is that a demoted thread never caught up, so they now keep their priority.

Samples of the mixers' cores at 2.9 kHz show what remains: gaps of 4 to 6 ms without any sample, which is the host, and kernel
threads (page access monitoring, ext4) that this kernel does not preempt, for about 4 ms.

## Making it cheaper

A client is touched five times a frame, and has left the 1 MB L2 cache each time. A dependent load from beyond it takes 170 to
340 ns on this machine. So the flat profile of our code was cache misses. Each client now lists the memory that its next
frame needs, and the timer wheel loads that while the previous timer runs.

CPU time of the client threads per frame, wake-ups included, for 875 pre-encoded clients. Three interleaved runs each:

| Version | us per frame |
|---|---|
| Before | 31.4, 32.1, 31.3 |
| After | 18.5, 21.7, 21.6 |
| After, without prefetching | 24.9, 24.6, 27.7 |
| After, waking every 500 us as before | 21.4, 22.6, 21.9 |
| After, without the pre-faulted huge pages | 21.3, 22.9, 23.5 |

That is 1.5 times cheaper; the aim was twice. Only prefetching stands out from the noise. With the audio rooms, and the
rest of the machine busy, runs of about 2,000 singers went from 43 to 46 us without wake-ups to 23 to 28 us with them.

- **The first prefetching gained nothing**, because GCC deletes a loop that only prefetches. An empty `asm volatile` keeps it.
- **The kernel's share is about 10 us**, in a test program with 1,000 sockets a thread: 6.5 to 7.5 to send, which on
  loopback includes delivery, 1.7 to receive and 0.8 for `epoll`. Edge triggering (9.7 us), connected sockets (9.6), and reading
  each socket right after its send without `epoll` (9.8) were within the noise of 9.3 to 10.8. `io_uring` was not tried: it
  would save only the system call entries.

## The second round: aiming at 12 us

With faster mixers the generator became the largest user of the machine. **The aim was missed.** All figures are from 1,000
pre-encoded clients on two threads of a Zen 5 machine with a load average of 15 to 60. One binary measured 18 to 31 us there, so
the shares of one profile are the better guide.

| Change | Measured |
|---|---|
| An IP address per client, and a socket per 170 clients, read with `recvmmsg` and without `epoll` | 26.4 to 22.5 us, one run each |
| The hub's NAPI threads at the clients' priority (AF_XDP only) | Migrations in 4 s: 26,100 to 3,053. Task switches: 10.7% to 5.0% of the profile |
| A client's timers and arrivals of up to 20 ms run at once (`BatchingHost`) | 23.7 to 21.7 us, one run each; prefetching 15.2% to 8.7%. Lag p99 148.6 and 148.0 ms, concealed 0.54% and 0.55% |
| Prefetching the spool's declaration, and 8-byte ranges in the working set | `append_position` (2.0%) left the profile |
| One loop for the interpolator's two dot products | 12.4 to 9.7 ns a sample, with identical results. It was 18% of an audio client |

Shared sockets also spare a mixer's `sendmmsg` on loopback the `epoll` callback of each client's socket. That was not measured alone.

What remains:

- **The kernel takes 40%,** about 9 us, of which `sendmsg` is two thirds. Its profile is flat, and looks like cache misses on buffers
  that another core frees. System call entry is about 2%, so `sendmmsg` was not built: it would also blur each datagram's send time.
  Only rings of the generator's own, such as AF_XDP on the hub, would remove most of it.
- **An audio client costs about 400 us a frame,** so the ten audio rooms add 3 us to each datagram of a 5,000-singer run. A third is libopus.
- **Allocation takes 7%.** The outbox and the spool each copy every frame, and free them in bursts once they are cold. Preloading
  mimalloc into the simulator gained nothing beyond the noise (7.3 and 8.3 s against 7.7 and 7.3 s), so it was not tried here.
  Raising glibc's `tcache_count` to 2,000 took the C library from 10.8% to 9.0%, and needs an environment variable.

### The simulator

A large run is bound by cache misses too, and its event heap alone took a tenth. Events now wait in buckets of 262 us, which also
tells what to prefetch. On 30 mixers for 6 s, with identical histories, three pairs of runs took 22.6, 19.9 and 28.4 CPU seconds
before, and 21.1, 17.1 and 21.3 after. The rest is the production code, with no function above 3% but `malloc`.

## The third round: 12 us is out of reach with sockets

**The aim was missed again: 18.2 to 16.8 us.** Measured on three cores of a 2.1 GHz Xeon VM whose load average was 40 to 70, with `reference`'s links
for 11 s, no fault, no audio room, and 746 clients on one thread. The versions alternated, and each row includes those above it. Most runs were invalid for late frames, with either version.

| Version | us per datagram | Kept |
|---|---|---|
| Before | 17.5, 18.6, 18.4 | |
| The next client's working set is prefetched in portions of 16 cache lines, into L2, during the current client's work (9647e756) | 18.9, 18.6, 18.3 | No |
| One pool of link buffers per thread; a smaller working set for a departure | 19.6, 17.8, 17.4 | Yes |
| `operator new` and `delete` cache small blocks per thread (now `src/platform/block_cache`) | 17.0, 16.8, 16.7 | Yes |
| A batch covers up to 40 ms instead of 20 | 17.7, 16.1, 17.3 | No: it takes slack from departures |

With 432 clients on the thread, the first row took 20.8 to 21.5 us, and the kept changes 18.4 to 19.9. The noise hides the pool's gain in the table; in one profile each, user time over
kernel time, which is steadier, went from 2.48 to 2.38 with the pool, and to 2.2 with the block cache. Removing the portions again changed that ratio by at most 0.04 in three pairs.
Portions of 9 or 12 lines, other call sites, and shorter prefetches of the lists gained nothing either: the stalls only moved.

The block cache helps the simulator more. Four mixers for 12 s took 13.6 and 14.3 CPU seconds before, and 11.4 and 12.0 after, with byte-identical histories.

| Part, with 432 clients | us now | Floor |
|---|---|---|
| Kernel | 6.0 | 3.3, from the hot socket loops of the mixer's benchmark |
| Prefetching | 2.3 | 1.9: 200 cache lines that were last used 20 ms ago load at 9.5 ns each (measured in a test program) |
| Encryption | 1.0 | The same, with the client's cipher |
| The client, the link and the recorder | 9.5 | No class has over 0.7 |

So the first three alone have a floor of 6.2 us, and 12 would need that and a third off a flat profile. `sendmmsg` was not built, for the reasons above; at most 0.5 us is
system call entry. The 30 us of a `reference` run of 2,000 singers included about 7 for the audio rooms, whose number does not grow with the run. Extrapolated, 12,000 singers
need about 11 busy cores.

After the load, a run of 818,000 frames took 8.4 us of CPU per frame (one run): 4.6 in the servers for both reads, 1.0 in the readers, and 2.2 to write and check the history.
That extrapolates to 280 CPU seconds for 12,000 singers and 60 s. No function has over 6%, and it was left as it is.

## Start-up and read-back

A 24 s run of 2,050 singers took 52 s on 13 cores: 8 to start, 4 to close, 14 to read every take twice and 2 to check.
Reading is bound by the coordinators' and stores' allocations, 6 us per frame. With 32 reads at once, and the idle
mixers' cores given to the other nodes, such runs average 43 s.

Two runs of the tag `baseline` once printed nothing until their timeout. Forty starts of the current code on overloaded
cores all finished within 11 s, and twelve mixers on four cores failed properly in 93 s. The cause remains unknown.

`capacity` used to bisect from half load, so one stall in the first trial cost five more, and a second stall halved the result.
It now descends from the top.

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
