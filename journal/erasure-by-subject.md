# An erasure is recorded by its subject, and one function says what remains

**Problem.** A removal was recorded per known take, and `is_complete` combined six flags, one for each kind of unseen copy that a test had found.
Testers found six more: frozen mixers, a retired disk that returns, a rendition being written, a CDN, a socket's buffer and pending purges.

## The answer

`RemovalApi::erase_everywhere()` collects a `RemainingCopy` from every `CopyLocation`, and `is_complete` is true exactly if there is none. The API and the command print the list.
A location is a string in the API, so a client accepts one that a later release adds.

A store counts until it has answered that its files are purged. So an erasure is now incomplete while a store of the placement map is down; it was complete, with the voice on that disk.

| Option for pending purges | Outcome |
|---|---|
| The coordinator names the user's takes to the stores | A repeated call no longer knows them |
| Every call waits for all of a store's zeroing | One user's thousand takes, or the steady moves, would keep every other erasure incomplete, and would end the batching of retired blobs |
| A mark under three bytes of the user's hash, from their removal from a take's state until the bytes are zeroed | Kept. Only a store with such a mark hurries. Two bytes would match on some store in nearly every erasure (calculated for 200 stores) |

## The record

| Option | Outcome |
|---|---|
| In etcd | It must outlast a loss of etcd |
| In the bucket | Not every cluster has one, and a store cannot read it |
| In one placement group, read by whoever makes a take appear | A disk that returns as a replica spreads its takes by comparison, which has no place for a quorum read |
| Pushed to every store, with a comparison of its own | A second replication protocol, with its own trust rules |
| A take state in each of the 256 groups | Kept. Quorums, digests, moves and rebuilds carry it unchanged, and `apply_state()` is the one place where it meets a take |

A record is on two replicas and a take on two, so a read could miss the one that has both. The write that confirms a take's state therefore returns the removals that it caused.

**Order.** A take's `end_position` is the incarnation and revision of its first seal's key in etcd. If its room is from an earlier incarnation, it is the end of that incarnation, because nobody can join such a room later.
The first idea was a revision per participant, from the mixer. But a mixer can announce a join before its commit, so that revision could precede an erasure although the singing followed it, which would delete a wanted voice.
The second was to ask at the seal whether etcd still has the room. That cannot order a take across two recoveries. So the room records its incarnation.
A take without a position was sealed by an earlier release, and so before every record; the stores must be upgraded before the coordinators. A take of another cluster has no order, and is left alone.

**Only after a loss.** Without a recovery or an accepted loss, every take is in a room's record or on a quorum, so no record is written and no hash is kept.

**The hash has no secret key.** The stores must compute it from a user's hash for years, through rotations, and a hash cannot be given a new key. A key that never changes would be on the same disk.

**Cost.** In a cluster that has had a loss, a call writes 256 states on three replicas each, and twice with an archive. They stay: about 25 kB per erased user and replica set (calculated).
Every change of a finished take's state makes one index lookup per user.

**Not done.** The bucket has no copy of the records, so a cluster restored from it lacks them. That matters only if a take that was never archived then arrives from the lost cluster.
If etcd and every disk are rolled back together, an incarnation's number can repeat, and a former disk's record is then ordered against the wrong history.
A chunk that is corrupt on every replica cannot be rewritten, and does not keep an erasure incomplete.
