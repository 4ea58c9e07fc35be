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

## Sealing, reading and placement in detail in 0.2.0

The mixer first asks the replica that has done most of step 3 during the recording. A new chunk that no replica has intact is listed as lost, but only after 5 s, when no slow replica can still save it. While a read of it fails with an I/O error, or a store outside the group, which can be a former replica, is silent, the seal waits, for up to `lost_timeout_s`.
An idle open take that no room record lists is sealed by the stores themselves ([etcd is lost](../docs/runbooks/etcd-lost.md)).
A seal that finds a proposal from an earlier key publishes that first, because it may have won before etcd lost its data.
Proposals are ordered by seal id, and a seal raises its key's id if a replica has a higher one.

Revisions count up from 1. An earlier version can have left a **revision floor**, a Unix time in seconds, on the stores' disks. New revisions
of recovered takes, and of takes that started before that time or were last sealed under a lower floor, are then numbered from the floor.

A seal discards nothing. A replica accepts and keeps a chunk that comes later, from a mixer, an upload or a returning
replica, and seals again after 2 to 7 s. That makes a new revision, unless the chunk only repeats known positions, which keep
their frames. A revision has all of the previous one's chunks, and waits if it cannot read one.

While a take is open, its primary saves each changed participant and each new segment as a small blob. If no mixer seals
the take, the stores rebuild its timeline and capture windows from those. They also do so if a former primary seals it with a timeline that those blobs continue.

- Start a store to add it, and drain one to remove it. A new store gets groups once half of the others have reached it.
  A drain of a running store lasts through a restart, and ends when the store starts with another disk.
- No group moves to a store with under 256 MiB free, or under 1 GiB if the move only balances racks or load. A full or
  draining store delays no move, and is replaced first in the groups whose takes it lacks. A group with two full replicas moves one.
- A store is **absent** once it has written no report to etcd, or most stores have not reached it, for `absent_timeout_s`. It reports only while its disk syncs.
  After `lost_timeout_s` without a report it is **lost**, and leaves the map once no group needs it. Only one replica of a group can be lost.
- Groups move off an absent store at once. If that puts two replicas into one rack, one moves back as soon as the store returns and the other two are complete. Other moves change one replica of at most 64 groups at a time.
- While most stores' disks are stalled, a store that keeps its etcd lease does not become absent.
- A move raises the group's version number, its epoch, and stores refuse writes of another epoch. Until all three replicas
  have caught up, a quorum is needed among the former replicas too, and the new replica's acknowledgements count
  only once it has copied the take states.
- A former replica deletes a take only after all three current ones have verified the checksums of their copies.
