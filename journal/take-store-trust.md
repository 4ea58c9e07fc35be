# When a replica may be trusted

This replaces "Which two replicas are enough" in [take-store-replication.md](take-store-replication.md).

## Problem

A bit flip in one store's index log left 786 of 1,688 acknowledged frames in a take that called itself complete
(measured). RocksDB dropped the log from the bad record on, the store reopened without a restart and stayed verified, and
it sealed with the one peer that had missed those frames. Reading the code showed the same fault in three more forms:

- A rollback was seen only by the store's last report in etcd, so not one of under 2 s or within an etcd outage.
- Two silent replicas could both become lost, and the third then sealed alone.
- Three empty directories were a quorum, because three answers always were.

## Seeing a rollback

Two restarted stores whose third is silent cannot tell by themselves whether one of them went back. The options were compared by
reasoning, and only the last was built.

| Option | Outcome |
|---|---|
| Always wait for the third | After a power loss with one dead machine, nothing is readable until an operator acts |
| Wait until it is lost | Every restart beside a dead store costs 5 minutes, and still misses the rollback |
| Peers remember the disk's generation | It advances twice a second, and a partition hides it. An acknowledgement can fall in between |
| Write marks (chosen) | Each commit stores its incarnation and number, and each answer carries them. A mixer that got an acknowledgement holds a mark that covers it |

One counter for all incarnations would not do: after a rollback it passes the remembered value again. A mark costs one
record of 17 bytes per write job; its CPU cost is not measured.

A store that a surviving mixer vouches for waits 15 s for a silent peer, any other 5 minutes, and one with a known loss for ever.
One case remains. If every node that saw the lost writes is gone or cut off, and the other copy's store is written off, a revision
lacks acknowledged frames until that store returns.

## Empty directories

A missed mount looks like a wipe. One empty store rebuilds by itself, but two stop their groups. A setting to override that would stay
on until the next missed mount, and an API call needs a working cluster, so it is a file in the data directory that one start consumes.

## The abort on a full disk

**Wrong guess:** that RocksDB resumed after the error and appended to its failed write-ahead log, as upstream reports describe. With that
disabled the unit test passed, and all three stores on full `tmpfs` mounts still aborted. The core dump showed RocksDB's own `LOG` file: its second failed
write trips the same assertion. The test's file system had not covered that file. RocksDB now logs through the node, and the test aborts without that.

A reopen needs space too, so a store holds 32 MiB in reserve, and opens read-only if even that fails. On three full mounts, 400 of 400
reads and both deletions then succeeded (measured).

Strict log recovery alone would have emptied a store after a torn last record, and so all three after a power loss. It is now tried first only to
learn that writes were dropped. The scan that hid a corrupt table is in RocksDB's range-deletion code, which `ignore_range_deletions` skips.

## What the tests catch

All figures are simulated. Since a late chunk makes a new revision, a random run that only compares the last revision cannot see a bad quorum. So it also requires
the first one to have every frame saved before the seal. Each fault was planted in turn.

| Planted | Scripted tests that fail, of 8 | Seeds that fail, of 200 |
|---|---|---|
| Write marks are ignored | 1 | 1 |
| Any number of replicas can be lost, and the rest are a quorum | 4 | 8 |
| Any two answers are a quorum | 5 | 2 |

That requirement failed 4 of 1,277 seeds without a planted fault. One copy of a chunk was corrupt, the other's store was lost, and the seal left a hole: two
replicas written off. Repair now asks lost stores too. After that, 10,000 new seeds passed. One in 25 has outages of up to an hour, and the others
of up to 80 s with a `lost_timeout_s` of 20.

Of the seeds 57000001 to 57010000, chosen beforehand, 3,912 ran before time ran out, and none failed: 1,622 on 092e38a, 741 on a draft of the rebuild version, and the rest on d669639b and 05ade062.

With singing rooms (`seeds --store-outages`), 200 seeds lost no frame. The price showed there: a damaged store is unverified for all its groups until it has heard every
peer, so takes wait as long as one of them is silent, and then for any that fell silent meanwhile. Trust per group would shorten that, and is not built.

Of the seeds 58000001 to 58010000, 3,950 ran on 36eab627 before time ran out, and none failed.
