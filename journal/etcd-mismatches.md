# What the nodes assumed of etcd

Measured on etcd 3.4.23, three members on one busy machine.

## Revoked leases

A leader paused for 8 s resumes, finds every lease expired by its own clock, and proposes their revocation. Mixers then
dropped each other as standbys, and the status lost 8 of 9 nodes.

| Option | Result |
|---|---|
| A longer lease | Any longer pause does the same, and dead nodes stay longer |
| Heartbeat keys instead of leases | A write per node several times a second |
| **Keep a deleted node listed until it could have registered again** | No cost. The lease went from 5 s to 4 s, so a dead node still leaves after about 5 s |

The first test only paused the leader, and passed without the fix. The revocation is a race: it happened in 3 of 24 pauses
(1, 5 and 8 of 9 leases), and no node left the list. The test now also revokes every lease itself.

A coordinator that registers again ranks last for the indexer role, so a revocation can add indexers. That costs load only.

## Stale reads

A paused leader can release a read with heartbeat replies from before its replacement. A stale room record could make a
store seal a live take, or refuse a ticket for a new room. The race was not reproduced here, so the guard is tested against
scripted replies.

| Option | Result |
|---|---|
| Refuse revisions below the highest seen | Misses other nodes' writes |
| Every read as a transaction through the log | An fsync per read, a listing runs on every member, and no reads above the quota |
| **Delete an absent key first, and trust that member for 500 ms** | At most two log entries a second on a node whose reads are fast. Median read in three runs: 4.9 to 5.9 ms with a barrier, 1.2 to 1.8 ms without |

The simulator's etcd has neither the bug nor the barrier's delay.

## User ids

Erasure cannot reach etcd's log and free pages.

| Option | Result |
|---|---|
| Compact and defragment after an erasure | Blocks each member, and leaves the log |
| Store only hashes of ids | A room that lost its mixers needs the ids and names back |
| A key per user or room, destroyed later | The keys need a replicated store that really deletes, on the path of every join |
| **Encrypt under the cluster secret** | etcd's files and backups alone show nothing; the secret opens them until it is rotated |

The event feed is in the indexers' memory. An erasure reaches it as a write under the rooms' prefix, which every indexer
sees in order with the events. A call to each indexer would have missed one that is paused.
