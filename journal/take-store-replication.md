# Sealing and repairing takes

## Problem

A saved frame is on two of three stores, and any store can return wiped or rolled back. A seal must
find every saved frame, exactly one manifest must win, etcd must not grow with finished takes, and
saving must not need etcd. The options below were compared by reasoning; only the chosen ones were built.

## What a manifest names

| Option | Outcome |
|---|---|
| Rewrite the union as sorted stems | Doubles the bytes written |
| A digest of each block's chunk set | A replica with an extra, unacknowledged chunk matches no digest and cannot tell which chunk to drop |
| The list of chunk ids (chosen) | Reading, repair and scrubbing become one operation: have these keys. Ids are consecutive per block, so the list is a few hundred bytes |

## How one manifest wins

| Option | Outcome |
|---|---|
| Paxos among the replicas | Acceptors that forget and replica sets that change make it consensus code of our own |
| The whole manifest in etcd | A client that sends every other frame pushes it past etcd's request limit |
| A key guarded by the room record | Needs a sweep to delete keys, and a second mechanism once etcd has lost the record |
| A key created before the fence and deleted after the commit (chosen) | Three etcd writes a take. A late sealer finds the winner in the key or on a quorum |

## Which two replicas are enough

One timeout for a missing third store is either too long for finishing takes within 30 s, or too short
to be safe when a second store is known to be wiped. Hence three levels of trust and two timeouts. Two
races shaped the rest:

- A store acknowledges, is wiped, and catches up before the chunk reaches the second replica. The chunk
  is then saved on one disk. So both acknowledgements must arrive within 5 s, and a restarted store
  scans its peers again after that time.
- A wiped or new replica has no fence, and acknowledges a late frame together with the replica that the
  seal skipped. So its acknowledgements do not count until it has copied the fences.

That left two ways to acknowledge a frame that the sealed take lacks. Random faults produced neither;
each now has a scripted test.

- Within the 5 s of a fence call, one replica answers, is wiped, and copies states from a second that the
  fence has not reached yet. It then acknowledges together with the unfenced third. The sealer now asks
  the fenced replicas for their incarnations again, which proves that the fences existed at one instant.
  That costs one round trip and no sync. The alternative, not counting a wiped store for 5 s, depends on
  clock rates and stalls saves if another store is down.
- A rollback too short to detect removes a fence, and a presumed store's acknowledgements counted at
  once. Now it copies the fences first, like a wiped one. The cost: if a store restarts while another is
  silent, their groups save nothing until that one is absent (15 s).

## What erasure missed

Erasure reported success although it missed two kinds of data.

**Takes that were open when etcd was lost.** Only the room record had their user ids.

| Option | Outcome |
|---|---|
| Report every erasure as incomplete while such a take exists | The operator must delete the friends' audio too |
| Write the description to the stores at each join | A second replicated write, which a frame can overtake |
| User hashes in every append (chosen) | Saved with the frame. 22 bytes per member and chunk on the wire (calculated), stored once per take. The CPU cost is not measured |

A stem still has no hash if its mixer knew the member in none of its chunks. The seal logs that.

**`damaged-*` directories.** Their index is corrupt, so one user's bytes cannot be found in them.

| Option | Outcome |
|---|---|
| Delete at once, or after any rebuild | A fault that corrupts all replicas would destroy the last copies |
| Delete after a rebuild during which every peer stayed intact (chosen) | Otherwise the operator decides, and erasures are incomplete until then |

## What the tests catch

Each safeguard was removed in turn. Random faults ran from seed 1 for up to 60 seeds or 200 s (simulated).

| Removed | Scripted test | Random faults |
|---|---|---|
| Trust in quorums | Fails | Fail at seed 1 |
| Compare-and-swap on the seal key | Fails | Fail at seed 1 |
| Uncounted acknowledgements | Fails | Fail at seed 9 |
| The second scan after 5 s | Fails | No failure |
| The epoch check | None failed, so one was added | No failure |

## Mistakes

None lost data. All stopped progress, and 1,800 random seeds found none of them, because those heal every
fault and use tiny takes.

- A former replica's offer made each receiver verify the whole take. A take that outlasted the call's
  timeout was verified again forever, and the drain never ended.
- Absence was judged by reports to etcd alone. A store that reached etcd and nothing else stayed present,
  and its groups could not seal after another replica restarted.
- With all disks capped on separate machines, reports stalled and four of five live stores were declared
  absent in turn. New replicas counted only after copying all open takes, so nothing was saved for 18 s.
  Now a common stall moves nothing, and a replica counts once it has the fences.

## Power cuts

Three virtual machines, each with every role, lost power together at about 18 s and 46 s of a run with
123 singers, and were restarted 3 s later. An unsynced file written a second before the first cut came
back empty on all three. All 325,496 frames read back (measured). The harness was not told of the faults,
so its live-audio and latency checks failed, and it marked the run invalid because the load generator
sent 0.18% of its frames late.

## Found by a second reading

Each has a regression test. Random faults produced none of them.

| Fault | Fix |
|---|---|
| A new store at a dead one's network address answered for it. Its empty, verified vote let a seal omit saved frames | The method name includes the node id. An id in each response would have needed a check at every call site |
| A user's listing was filtered by the manifest's user ids, which a recovered take lacks | It is filtered by the hashes in the quorum's state |
| A stem whose member was not in the sealed description lost its hash, so erasure missed it | The seal keeps every hash |
| An erasure that reached a replica before the manifest waited for the scrubber | Finishing the take marks it for repair |
| A recovered take's segments ended where a fragmented stem's range list did | They are computed from the frames |

## A placement leader that receives nothing

In seed 107353 one of three stores restarts, and then the store with the lowest id stops receiving. The other two
may seal only once it is absent. Its lease renewals still reached etcd, so it stayed the leader, which alone can
declare that. The takes were never sealed. All figures are simulated.

| Option | That seed's takes finish after | Other tests |
|---|---|---|
| Three stores read all reports each second, and the first that still reports leads | 14.0 s | Two failed. Regression seed 22905 had a command of 3,654 ms against 3,378, and a check in the planted drift test had no cases |
| A store leads as soon as all lower ones miss a poll | Not recorded; the seed passed | `store-fault-during-repair` failed `store_isolation`, 0.269% against 0.245% |
| The same after 7 s, which outlasts a dead store's lease (kept) | 26.5 s, against a limit of 30 | Passed |

The kept option adds no etcd reads and no second leader in ordinary faults. It also leaves most simulated
histories unchanged, which is why the other tests pass: the first two options moved the simulator's random draws,
and the failures that they exposed are not fixed.

That missed a leader that answers its peers but receives nothing from etcd. Poll answers now say whether the store's
lease renewals are answered, and such a leader is replaced after the same 7 s. Only a store whose own renewals
are answered takes over, or all of them would lead after an outage of etcd.

## `store_isolation` failed by chance

With 40-seat mixers, `store-fault-during-repair` failed that check in 6 of 150 seeds (simulated). **Wrong guess:** that
repair disturbed the mix. With each fault replaced by 1 ms of sync delay, 7 of 150 failed. In the three seeds
examined, every counted frame had drawn 26 to 32 ms on a link of 18 ms with a deviation of 3. A fault of 1 s
covers 4,000 deliveries, so the limit is 8, and one late frame in a room of eight conceals 7.

| Option | Outcome |
|---|---|
| Later deadlines | Costs every room lag, for frames that the deadline rule drops on purpose |
| An allowance for chance in the check | Weakens it |
| 200 seats wherever a store fault lasts under 3 s (kept) | The same limits on five times the load: 0 of 150 seeds fail |

The other ten store scenarios passed 20 to 40 seeds each.

## A chunk that was corrupt before it was saved

Random seed 249 of `store_cluster_test` lost saved frames. One store synced a chunk, and its file was then truncated.
A second was cut off from the mixer, and the third needed 3.6 s to sync. The seal found the chunk intact nowhere and
left it out. The third store's acknowledgement then arrived within its 5 s, and the mixer reported the frames saved.

| Option | Outcome |
|---|---|
| The sealer reads its own disk again | Fixes that seed, in which it was the slow store, but not the other two cases |
| Fence all three replicas before leaving a hole | Misses catch-up, which gives up on a corrupt chunk in the same way |
| Ask every replica again after 5 s (kept) | No acknowledgement counts after that. Only a seal that finds such a chunk waits |
