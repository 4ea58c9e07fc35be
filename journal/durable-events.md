# Where the events are stored

## Problem

Events were derived from etcd's watch of the room records, and kept in three indexers' memories. Once etcd had compacted its history, those were the only copies.
Successive fixes added copying between the indexers, detached histories, replays and erasure hashes, about 720 lines with the feed itself, and each left a case: LOSS-27, LOSS-35 and LOSS-43.

## Options

| Option | Writes to etcd | While no coordinator reaches etcd |
|---|---|---|
| 1. The transaction that changes a room also puts its events | One put and one deletion more per write | Events accumulate as keys, at about 100 bytes each |
| 2. An archiver stores the watched history on the stores, and etcd is compacted behind it | None | The history grows by 8 MB/s, and must be replayed. The same while the stores are down |
| 3. As 2, but the archiver writes its segments to etcd | About one put a second | The history grows by 8 MB/s, and must be replayed |

Options 2 and 3 were not built. They write what the release did, and recover by a replay, so `event_feed_benchmark --no-events` measures both.

## Measurements

One member of etcd 3.4.23 with the packaged Go settings, 2,500 writes of 3.3 kB a second in 100 batches, and three watchers. It ran on four cores of a machine whose load average was 70 to 90.

| Steady state, three alternating runs of 20 s | Options 2 and 3 | Option 1 |
|---|---|---|
| etcd's cores | 0.48, 0.54, 0.56 | 0.65, 0.67, 0.68 |
| Commit p50, ms | 7, 8, 9 | 11, 13, 14 |
| Commit p99, ms | 31, 37, 36 | 87, 48, 64 |

| One indexer catches up after a cut of 120 s, while the writes go on; one run each | Time | Failed writes meanwhile | Commit p50 |
|---|---|---|---|
| Options 2 and 3: replay | 18.2 s | 23,234 of 45,525 | 1,015 ms |
| Option 1, first version: list one range | 31.7 s | 375 of 79,275 | 170 ms |
| Option 1: list 16 ranges | 4.0 s | 0 of 10,124 | 10 ms |
| The same after a cut of 270 s | 15.8 s | 0 of 39,526 | 20 ms |

etcd reads the whole backlog for each 1,000 revisions that it replays, while writes wait. So the replay is quadratic, and fails half of the commands after only two minutes. That is LOSS-35, which options 2 and 3 keep.
They also reach the quota of 16 GB after 33 minutes (calculated), and must then record a gap.

## Decision

Option 1. It costs each member 0.14 cores at the peak, 27% more, and lowers etcd's ceiling accordingly. In return the feed is a function of etcd's current keys: it needs no history, lease, archiver position or gap.
Every maintenance transaction has a condition on each key that it changes, so the choice of the coordinator that runs them affects only the wasted work.

## Wrong guesses and failures

- **Listing is quadratic too.** etcd visits all remaining keys of the range for each page. With one range, a page would have passed its timeout of 2 s at about a million keys (extrapolated).
  The listing now reads 16 ranges, by the first digit of the room id. That divides the time by up to 16, and leaves it quadratic.
- **The first runs failed a fifth to a third of the writes with events, and none without.** They had the settings of the smallest `cuckoo up`: one thread and a memory limit of 128 MiB, with a resident size of 350 MB. With the packaged settings no write failed in the steady state.
- **In the first run of a cut with events, 1,178 of 300,000 writes failed before the listing,** against none without events. Two later runs had none in 975,000 writes. The cause was not traced.
- **Events under the rooms' prefix** would have shared one watch and one barrier. But each listing of the rooms would have included up to 500,000 events, and their tombstones.
- **Unmerged keys** would have been simpler, with the same puts and deletions. Every indexer would have listed 500,000 keys at its start instead of 8,300.
- **A secret's rotation** would have made the old segments unreadable in a quiet cluster, because nothing rewrote them. The first indexer now encrypts them again.

## Maintenance and cost in 0.2.0

### Maintenance

| Transaction | By | When |
|---|---|---|
| Merge small segments | The first indexer | Those with fewer than 16 batches have 60 in all |
| Move the oldest 40 segments to an object, and raise `start` | The first indexer | 500,000 newer events exist |
| Delete an object's entry, and an hour later the object | The first indexer | It is 48 hours old |
| Encrypt a segment again | The first indexer | Its secret is not the first of `cluster_secret_file` |
| Remove a user's id from a segment | The indexer that serves the erasure | Before the erasure is answered |

Each has a condition on every key that it writes or deletes. So two indexers that both take themselves for the first do no harm, and a
merge or move that was planned before an erasure cannot restore the id.

While no indexer reaches etcd, the keys accumulate unmerged. A segment that no secret decrypts is kept, and the cursors before it get `conflict`.

### Cost

Measured with `GOMAXPROCS=4 GOGC=2000 GOMEMLIMIT=4GiB event_feed_benchmark`, which writes to one member of etcd 3.4.23 at the peak's rate, on four cores of a busy virtual machine.

| Case | Options | Result |
|---|---|---|
| etcd's CPU, three runs | `--duration-s 20` | 0.65 to 0.68 cores; 0.48 to 0.56 with `--no-events` |
| One indexer lists the keys after a cut of 120 s | `--cut --duration-s 120` | 4.0 s; no write failed |
| After a cut of 270 s | `--cut --duration-s 270` | 15.8 s; no write failed |

The listing's time is quadratic in the length of the cut.
