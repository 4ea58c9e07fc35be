# What etcd and the coordinators spend

In a `reference` run etcd took 48 CPU seconds and the coordinators 12: 5.3 us per singer-frame, against a budget of 1.0.
All figures below are measured with etcd 3.4.23, on six cores of a Zen 5 machine that other jobs overloaded. CPU times are
therefore high and latencies erratic. etcd's figures are the sum of its three members.

## Profile

A Raft entry costs 3 to 5 ms, almost whatever it holds: eight TLS messages between members, three syncs, three watch
messages, and a wake-up of a cold thread for each. Applying the writes was 12% of etcd's time, and collecting garbage 2%.
The run's 12 mixers each wrote too rarely to fill a batch, and admissions and seals could not be batched at all.

**Wrong guess:** that whole room records were the cost. Events with snapshots could only shrink a part of that 12%, so they were
not built. **Wrong tool:** Go's profiler does not see the runtime's monitor thread. `perf` showed 15% of etcd in its `nanosleep`.

A coordinator's profile is flat: 30% kernel, 8% `malloc`, 7% the rooms' watch with decryption and parsing, 4% writing JSON.

## Each change

Idle, in millicores, with both variants running at the same time. Each is one run of 10 s, or two where a range is given.

| Change | Before | After | Kept |
|---|---|---|---|
| `GOMAXPROCS` 20 to 2 | 136 | 135 | No |
| `GOMAXPROCS` 20 to 1 | 136 | 95 | Yes |
| Nodes use the leader. A follower forwards each lease renewal as an HTTP request | 106-107 | 89-93 | Up to 32 nodes |
| Heartbeats every 200 ms | 89-93 | 81-83 | No: a shorter stall of the leader would start an election |
| Timer slack of 1 ms | 96 | 75 | Yes |
| Timer slack of 4 ms | 96 | 67 | No: 5% less than 1 ms under load, and every sync then delays the only Go thread more |
| Coordinators poll all mixers at the same wall time (their CPU) | 57 | 25 | Yes |

At 30 puts a second, etcd took 254 millicores, 207 with the timer slack, and 177 with `--backend-batch-interval=1s` too.

The relay, batches of several keys and coalesced reads were not measured apart. With `GOMAXPROCS=1` they took the arrival of
600 rooms in 10 s from 422 to 60 transactions a second, and etcd from 1.78 to 0.83 cores, in one run each.

## Together

`control_plane_benchmark 1100 1:10`, with 12 mixers, is the start of a `reference` run. The versions alternated. Overloaded
runs did less work, so their CPU understates the cost.

| | Commands/s | Refusals | Transactions/s | etcd cores | Coordinator cores | Command p50, ms |
|---|---|---|---|---|---|---|
| Before | 170, 309, 403 | 1,276, 611, 59 | 223, 331, 453 | 1.34, 1.54, 2.08 | 0.64, 0.75, 0.91 | 690, 381, 106 |
| After | 341, 589, 618 | 443, 0, 0 | 72, 57, 59 | 0.77, 0.80, 0.78 | 0.79, 0.91, 0.84 | 271, 78, 29 |
| A linger of 50 ms, not 20 | 620, 315 | 0, 550 | 29, 42 | 0.57, 0.58 | 0.74, 0.63 | 53, 318 |

The longer linger saves a quarter of etcd's time and adds 24 ms to every command and admission, so 20 ms stayed.

Reading several keys in one transaction was rejected on paper: etcd 3.4 refuses even a read-only transaction above its quota.

## A side effect

Aligning the polls changed the simulator's timings, and one regression seed then exceeded its command limit by 37 ms. A primary that
had lost etcd reported so only in the room's next maintenance round, up to 250 ms late. It now reports at once if a command is waiting.

## Admission without a leader

With 20 rooms arriving a second, stopping the leader with SIGTERM refused none of 200 in two runs, and the slowest took 0.22 s. SIGKILL refused 26.
An election takes 1 to 2 s, and admission must answer within 1 s. None of these options was built:

| Option | Obstacle |
|---|---|
| Wait for the election | Breaks the limit of 1 s |
| An election timeout near 250 ms | A slow sync would start elections, and the read barrier relies on 1 s |
| Answer before the commit | Only the commit makes an idempotency key unique, so two coordinators could return different rooms for one key |

## Open

- Lease renewals and Raft heartbeats keep an idle etcd at about 70 millicores, which is over a third of the budget.
- A command that arrives alone still costs a Raft entry.
