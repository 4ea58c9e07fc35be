# Storing a mix and revocations with a take

## Problem

A saved mix and a revoked link must outlast a loss of etcd and a restore from the bucket. The stores have no leader, and converge by merging states. Two singers can edit at once.

## Options

**Where.** In `TakeState`, as a value that only grows. Comparisons, repairs, moves and the read that copies a lone write then needed no new code. A blob beside the chunks would have made a revision
per edit, and a second read per request. Annotations hold member ids only, so an erasure has nothing to rewrite.

**Revocations.** A set of link ids alone has no bound. A time before which links are void depends on the coordinators' clocks. So a link carries the take's generation, "revoke all" raises that,
and the set holds only ids of the current generation. Writers stop at 256 ids. A merge past 512 raises the generation: it is the only bound that keeps the merge associative and restores no link.
A link of an earlier release is of generation 0, and its expiry is its id.

**Concurrent saves.**

| Option | Outcome |
|---|---|
| A version number with a random tie-break | Two saves of one version both succeed, and one is lost. Reading back does not help. `models/mix_save.pml` has both as planted faults |
| A lock or a compare-and-swap in etcd | Editing would need etcd, and a lost etcd would forget a lock that is held |
| **Disk Paxos on the state: announce a ballot, read, write, read** | Chosen. Two synced writes per save, and no new request to a store |

The ETag is a hash of the mix, so a retry recognizes its own write. On real processes, 40 rounds of six saves of one ETag on three coordinators each had exactly one success, and took at most 423 ms.
Of 1,678 requests that began after a revocation had returned, none was served.

**The bucket.** A write goes to the stores and then to the bucket, so a move at any moment loses nothing, and a take that only the bucket has needs no second protocol.
The object interface has no compare-and-swap, so each write creates the next numbered file, and repeats until the newest one includes it. Files named by their hash would need no retry, but a list that overlaps
a write and the deletion of the older file can miss both. For the same reason the last four files are kept.

## What the tests missed

The random fault test finds a save that skips its last read within a second. It did not find a read that fails to copy an annotation which only one replica has, because the stores' polls close that gap
quickly; `tests/store/annotation_test.cpp` scripts it. Store seeds 1 to 40 and archive seeds 1 to 60 lose no annotation.

## Access that ends during a download

At first only the start of a request was checked. A client that stalled then received all 19 MB of a stem after the singer's erasure had been reported complete.
A transfer now reads the take again before it sends a part, if its last read is 5 s old. A read per part would cost a quorum read, and for a moved take a list, per 128 KiB.
A new revision or mix does not end a download.

## Left out

Links of an open take cannot be revoked. Writing a state for a take that the stores do not know would make it look open there, and hide the copy in a restored cluster's bucket.
