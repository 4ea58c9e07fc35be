# Webhooks, and a log of 48 hours

## Problem

A receiver may be down for a day. etcd kept the last 500,000 events, which is 200 s at the peak's 2,500 a second.
48 hours are 432 million events, or 30 GB at the 70 bytes that a test's event takes (extrapolated). An erasure must still remove a user's id within 1.5 s.

## Where the older events go

| Option | Cost at the peak (calculated) | Built |
|---|---|---|
| etcd and the indexers' memory | Twice etcd's quota | No |
| A queue per endpoint | A second write of every event, and an erasure of every queue | No |
| Objects, which an erasure rewrites | An index of the users in each object, of 600 MB per indexer even as Bloom filters | No |
| Objects, with erasures applied by the reader | One object a second, and 180,000 small keys in etcd | Yes |

The last leaves an erased id in encrypted objects until they expire, as etcd's own log does until a rotation. Each object has its own secret, kept in etcd. So
an object that a failed move wrote, or that a late PUT recreates, is never readable, and a rotation of the cluster secret rewrites no object.
The move has a condition on every segment that it copies, so an object from before an erasure cannot be committed after it.

## The sender

| Question | Choice | Rejected |
|---|---|---|
| Who sends | Whichever indexer keeps rewriting the cursor | The first indexer: it may lack the endpoint during a rollout, or the route to it |
| What keeps the order | A room's event is first sent after the last is acknowledged, from any valid cursor | A lease. It cannot stop a request that is in flight |
| The cursor | A revision, and up to 256 rooms that are behind it | One revision: a room that the receiver rejects for a day would make each takeover repeat that day |
| The window | Positions, read again for each attempt | Bodies: an erasure would have to reach the sender's memory |
| Requests | One event each, up to 256 at a time | Batches: receivers' libraries expect one event |

Measured on one vCPU that etcd, nginx and the nodes shared, with a backlog of 700,000 events that all have a user id: 10,742, 11,566 and 12,849 events a second,
at 58, 54 and 47 us of the coordinator's CPU each. So the peak costs about 0.14 cores per endpoint, without TLS (extrapolated).
A real S3 bucket and a remote receiver were not measured. In the simulator, 100 seeds of restarts, partitions and failing receivers lost and reordered no event.

## Wrong guesses and failures

- **Rooms were first served in rotation.** From the second round on, that reads the window's objects in random order, and a window of one event type spans more objects than the cache.
  This was found by reading, and not measured. The oldest event now goes first, and a test bounds the reads.
- **Retries at the front of that order** would let a few hundred rejected rooms starve the rest, so a retry goes to the back.
- **One id for a gap's retries was wrong.** The receiver can store the first attempt, lose the response, and discard the retry that covers later losses. Each attempt has a new id.
- **Expiry by the first indexer's clock** let one wrong clock delete the archive. The newest event's time must now agree.
- **A sender without a route to the receiver** kept its session for ever, because it could still write the cursor. It now yields after 2 minutes without a response.
- **Dropping events while the bucket fails** never ended in a test whose limit was below one object, because no move was tried again. The real limit is 600 objects above that.
- A simulated outage of 25 hours passed, but took 39 s. The test now runs one minute of each hour, and steps the wall clocks.
- **The newest event's time then stopped all expiry in a cluster without new events,** so an erased id could stay in an object for ever. That time now advances with the indexer's monotonic clock.
- **An object that was lost after the window had read it** caused one `events_lost` for each of its events. It is now one gap.
- **A receiver that sent `103 Early Hints` before its 200** got every event again and again, because the HTTP client took the interim response for the final one.

## Tests on real processes

With three coordinators and 12 rooms, a receiver that failed 3% of its requests got all 1,602 events in order, with 78 repeats, through a kill and a pause of the sender, a kill of all etcd members and a kill of a mixer.
With 700,000 events in the log, the object store's directory was removed and the sender killed. Nothing was sent meanwhile; afterwards all 2,800 events of the endpoint's type arrived in order, without the erased user's id.
