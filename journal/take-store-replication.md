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

One window remains. Within the 5 s of a fence call, one replica answers, is wiped and copies states from
a second that the fence has not reached yet, while the third is unfenced and a replaced mixer still
appends. No test has produced it.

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
