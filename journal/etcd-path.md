# A node changes its path to etcd only on a comparison

**Problem.** In the failed run of the whole peak, nodes changed their etcd member over 3,000 times, and etcd replied to 48,000 closed connections. Three faults showed why on one machine:
a shared stall, [a slow relay](bugs/bug-HANG-295-slow-relay.md) and [slow disks](bugs/bug-MISS-296-slow-etcd-disks.md). Each guard on the path acted on a timeout, and a timeout cannot tell a broken path from a slow etcd.

**Rule.** A node leaves a member or a relay only for one that is measured to be much faster, gives up a request only on evidence that it is lost, and closes a connection only if the peer's host is silent.
[docs/etcd.md](../docs/etcd.md#losing-a-member) has the result.

| Guard | Before | Now |
|---|---|---|
| Choice of member | Three probes every 150 ms, and the first answer won. After a stall, that could be any member | One unanswered probe per member. The current member keeps its place unless it takes three times as long as another, plus 150 ms |
| Lost requests | An attempt timed out after 700 ms, or three times the last call of its kind, which included renewals | An attempt gets the whole 2 s. It is given up when the Raft term rises, or when a quick read or write overtakes it after 700 ms |
| Connection | Closed if a ping was unanswered for 1 s | Closed if the kernel's send queue has not drained for 2 s, or after 60 s of silence |
| Window | One size for reads and writes, halved at any latency above 400 ms | One each. Halved once per round trip while the latency is above 400 ms and rising, and renewals are slow too |
| Writes beyond the window | Queued as one request per 20 ms | Join one batch |
| Relay | Left after a failure within 500 ms, for direct writes | Also left if an empty commit through the next relay is much faster. New writes go to that relay |
| Read barrier | A read that ended 500 ms after its barrier was repeated | Only the read's start counts, and the barrier is sent beside it |

## Why the guards stay sound

**Periods.** A period ends when no older connection answers. A connection that stays open through a stall leads to the same process, which is all that [the rule](etcd-periods.md) needs.

**Reads.** A linearizable read must hold the writes that ended before it began, at time S. Let a barrier be sent at B, after S minus 500 ms. No other leader committed anything before S, because an election takes 1 s after B.
A member that has applied the barrier takes a read index only from that leader or a later one, and either has those writes, however late it answers.
If the member had applied an earlier barrier of the same term before the read was sent, the read need not wait for the new one. A transfer of leadership needs no election timeout, and is unguarded. It is slightly more so than before, when a read that ended 500 ms after its barrier was repeated. A reviewer saw no stale answer in 20,800 requests through 29 transfers at a frozen leader.

## Measurements

All are measured with etcd 3.4.23 on four shared vCPUs. The old build is dc825b97. The new one has this change without the fixes for the failed batch, the frozen leader and the linger (see below), and also the coordinators' fixes for HANG-294.

| Script | Old, one run | New |
|---|---|---|
| The relay is 400 ms from etcd | 742 of 1,181 seeks and 102 of 140 new rooms failed | Three runs: no call failed or was late |
| Syncs of 100 ms | 72 of 210 tickets failed; seek p99 2,419 ms | Nine runs: one ticket failed, in one run; seek p99 808 to 921 ms |

With this change alone, one run of each failed no call, and the seek p99 with slow syncs was 1,022 ms.

The next table has 24 coordinators, 10 mixers and 6 stores, with 80 seeks and 5 new rooms a second for 9 s. Each cell has three runs, which alternated between the builds.

| Fault | Figure | Old | New |
|---|---|---|---|
| None | etcd's reads | 313, 403, 378 | 340, 362, 346 |
| All members pause for 0.8 s | etcd's reads | 1,420, 1,457, 1,429 | 898, 951, 797 |
| All members pause for 3 s | Closed connections, of about 126 | 120, 120, 120 | 0, 0, 0 |
| | Changes of member | 1, 0, 1 | 0, 0, 0 |
| | Changes of relay | Not logged | 6, 9, 10 |
| | etcd's reads | 4,227, 3,827, 4,080 | 1,335, 1,235, 1,209 |
| | Failed seeks | 70, 65, 82 | 65, 17, 56 |
| The leader pauses for 5 s | Slowest seek, s | 1.79, 1.38, 1.48 | **1.91, 1.96, 1.89** |
| The leader is killed | Slowest seek, s | 1.97, 1.46, 1.20 | 1.50, 1.84, 1.12 |

With those three fixes, one more run had no change of relay and 1,019 reads in the pause of 3 s, and a slowest seek of 1.56 s with the paused leader. The relay's script passed again, also with a relay that ran 5% of the time.
Three more runs with slow syncs failed no call, with a seek p99 of 852, 956 and **1,262** ms. 300 new seeds passed (simulated).

At this size the old code seldom changed its member in a stall, because nearly all nodes used the leader, which answers first. That is a defect of its own: nodes that start together see few other nodes, follow the leader as in a small cluster, and never spread again.


## What failed

| Attempt | Outcome |
|---|---|
| Probing the other members after 150 ms, and deciding at their answer | A stall that ended just before those probes moved the node, if its member resumed 100 ms after the others (simulated). They now start after 50 ms, and the decision waits |
| A head start that grew with the node's recent latency | A member that was slow for good never lost a comparison (simulated) |
| Shrinking the window on any rising latency (b026fd95) | A disk that slowed to 1.5 s shrank it to four writes, and two regression workloads failed. Syncs serve any number of writes, so only a queue that delays renewals counts (8ddf4ac3) |
| Forgetting the term at a change of member | A call that an election dropped just afterwards waited for 2 s (seeds 141 and 194) |
| A relay that held writes until it had confirmed a new period | Commands took 1.3 s after a restart of etcd (seeds 31 and 77). It now refuses them |
| Failing a whole batch when its oldest write had waited for the window for 1 s | The young writes' nodes took that quick failure for the relay's, and left it (simulated) |
| Judging a member by a probe that had waited for an election | A frozen leader was left at least 150 ms later. A rise of the term now excuses that probe |
| Lingering for 20 ms at any rate of writes | A command across a takeover in a large cluster took 2,002 ms, against 1,933 ms with 2 ms below 100 writes a second (simulated) |
| Repeating a slow write through the next relay as the measurement | Not built. One copy conflicts, which makes the relay commit a whole merged transaction again in parts |
| A probe that reports the relay's latency | Not built. A node has nothing to compare it with, because its renewals wait for no disk |

## Costs and limits

- A leader whose disk or CPU is slow delays every member alike, so no node can route around it. Nothing transfers its leadership.
- A silent member is left up to 100 ms later in a large cluster, and a silent relay 150 ms later.
- After a cut of the network of 2 to 4 s, a node waits for TCP's retransmission instead of opening a new connection.
- While etcd is slow, all nodes together compare members 50 times a second at most, and relays 100 times. A call that is overdue starts one more search, of three reads.
