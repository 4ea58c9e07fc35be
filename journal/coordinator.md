# Admission and retries in the coordinator

## Choosing a mixer

The first design used the better of two random mixers. A simulated cluster of unequal mixers (six of 400
seats, three of 800, one of 3,200), filled to half, showed the flaw: uniform draws put one of N mixers in
at most 2/N of the pairs. The large mixer ended at 27% and the others at 65-72%. Drawing in proportion to
capacity keeps all of them within 8 points of 50% (simulated, `admission_test.cpp`).

## Idempotency keys

| Option | etcd calls per room | Why not |
|---|---|---|
| Derive the room id from the key | 1 write | A retry after the room closed creates the id again. Take numbers restart, and collide with sealed takes, which accept no frames |
| Claim the key with a random id, then create | 2 writes | A missing record is either "not yet created" or "closed". Telling them apart needs a clock or a third write |
| Read the key, create with a random id, claim | 1 read, 2 writes | Three calls in series: a median of 53 to 66 ms on separate machines, against 26 to 34 for a command |
| The mixer claims the key in the room's transaction (chosen, 90c56aa) | 1 write | A retry costs a failed write, a confirming write and two reads |

The first two were rejected on paper. With the last, the median was 30 to 41 ms in a run of similar size
(both measured, on different hosts).

## Hedging

A silently dead coordinator must not cost an admission its second, so the client also asks the next one
after 400 ms. That was wrong for a coordinator that is only busy. With commits of 100 ms and a burst of
4,000 rooms, the caller accepted the first coordinator's refusal while the hedge went on to create the
room: 3,456 seats were reserved for 1,964 admitted (simulated). The first fix hedged only if the coordinator
had admitted nothing for that client for 200 ms. It did nothing for a burst from separate clients, and the
test hid that by sharing three. A hedge now carries the time since the first attempt, every attempt ends by
930 ms, and the client waits for them before it reports a refusal. With one client per request, the two
numbers are equal. Giving a hedge the first attempt's own deadline was too strict: behind a dead coordinator
and two silent mixers, only 634 of 700 seats were admitted.

Inside the coordinator, the first plan was to time out each attempt at the primary after a few hundred
milliseconds. That makes the outcome of every slow command unknown, and multiplies the load when etcd is
slow. The attempt now stays open, and a second is sent only to a different primary.

## When a room is lost

"None of its mixers is registered" is not enough. Mixers cut off from etcd lose their leases and keep
singing, and a recovered copy of the room would seal the take under them. The coordinator keeps polling
an unregistered mixer, and counts it as gone only when it is silent too.

## Indexers

From 1/50 to 1/10 of the peak, the coordinators' CPU per singer rose by 64%. Between playbacks, one of 8 used about
4.5% of a core and one of 28 about 11%: each decoded every write, polled every mixer and probed every room.

| Option | Outcome |
|---|---|
| Shard the rooms over all coordinators | Not built: the event feed has one order, and would need a merge |
| Watch a second, small key with each room's primary | Not built: etcd would still send each change to every coordinator |
| Cache primaries without a watch | Not built: a stale entry makes a rejection an unknown outcome |
| Three indexers, which the others ask (kept) | One more round trip per command. Losing all three at once loses the events |

Measured with 28 coordinators, 12 mixers and `400 2:30 2:20` on six cores, alternately, in busy coordinator cores:

| Before (3f898ad) | After (38f1126) |
|---|---|
| 0.84, 0.89, 0.79 | 0.31, 0.34, 0.32 |

Larger loads saturated that machine with both builds, and showed no gain. On separate machines, 1/10 of the peak
fell from 4.5 to 1.7 busy cores, and 1/50 from 0.5 to 0.35 (measured, one run each, on other hosts).

## Indexers, commands and lost rooms in detail in 0.2.0

The others ask an indexer for a room's primary and the mixers' loads, and fall back to etcd and the mixers. They forward events, status,
room lists and erasures, which fail if the indexer is silent; the next request goes to another.
When an indexer's lease ends, the next coordinator lists the rooms and [the events](../docs/events.md) from etcd, and is ready once it has both. An indexer whose watch
has missed over 2,000 revisions also lists them again, because etcd's writes wait while it replays history. A restarted coordinator that is no indexer is ready once all indexers are loaded.
On SIGTERM, an indexer gives up its role, and exits once its successor is loaded, or after 15 s.

An indexer answers only from an index that it has shown to be current, and otherwise with 503:

| Answer | Check |
|---|---|
| A room list, an erasure, a new cursor, an empty page of events, a cursor's `conflict` | It writes an empty key among the room records or the events, and waits up to 1.5 s for its watch to deliver that write |
| A page with events | It reads that key, which every erasure writes last, and waits for its revision |

So room lists fail while etcd is full. The indexers also write both keys once a second, which keeps their watches ahead of compaction.
If that write fails or takes over 750 ms, the status has a `refusal_reason`. If the watch does not deliver it, the status `is_stale` and `/readyz` is 503.

### Admission

The coordinator draws two mixers in proportion to their capacity and offers the room to the less loaded
one. The mixer decides. The room's id comes from [that mixer's range](../docs/take-store.md#placement). After a
refusal, another mixer gets a new id. After 150 ms of silence, it gets the same one, and the
record's compare-and-swap lets only one create it. The same transaction claims the idempotency key and the room's id
under a lease of 10 minutes, so an admission takes one commit. A delayed copy of that write fails on the id's claim, or later on the
expired lease, so a closed room never reopens ([model](../models/room_creation.pml)).

A request with a key is refused only after a read has shown that the key is unused. Otherwise it gets `unknown_outcome`, within the same second.

A room that a mixer admits after the request was refused is closed again, unless a retry has already returned it. The coordinator
repeats that every 2 s while the lease lasts. A crash of etcd's leader refuses the rooms that arrive early in the election; a restart by SIGTERM does not.

### Commands and joins

A request goes to the primary in the index. While it is unanswered, the coordinator checks the
index every 50 ms and etcd every 400 ms, and also sends it to any new primary. A primary that is merely
slow gets no second copy, but one that answers only through another mixer gets a copy that way. A rejection is reported as `unknown_outcome` if another attempt could still
commit. The limit is 3 s.

A room is lost when each of its mixers either does not know it, or is both unregistered and silent. A mixer is silent if it has answered neither directly nor through another mixer for 500 ms.
For a member's rejoin, silence is enough. The commit of the new placement then names none of those mixers, and deletes their registrations, so one that still runs either has lost etcd, or sees the deletion and gives up the room.
Meanwhile it can commit nothing, and [capture fences](../docs/commands.md#capture-fences) limit what it saves.

A mixer that has lost only etcd, or only the coordinators, keeps its rooms. A member's join places a lost
room again at once. A sweep places the others after 5 s, at up to
1,600 rooms a second per indexer, so that their takes finish. If no mixer has the seats, a room with an open take is placed
without them, and refuses joins until its mixer has them or has handed it to a peer that does.

Only members have kept such a room's clock, so **a song continues only on a member's clock**, and never on a wall clock. A member's estimate counts if the mixers' or
the coordinators' wall clock is within 2 s of it. Until then a room whose song is playing waits. Its members sing on without a mix and keep their frames,
and its joins and commands get 503 "waits for a member's clock".

| The wait ends | The take |
|---|---|
| A member's estimate counts | Continues |
| The song has ended, by the indexer's monotonic clock. An indexer that restarted counts from the room's last event | Stops at the song's end |
| After 30 s, if the song has no `frame_count` | Stops with `is_interrupted` |
| At a command or a first join, if the same coordinator refused one at least 12 s earlier | Stops with `is_interrupted` |

A room that is placed without a member's clock skips four hours of ticks, the longest song. No later event is thus dated before a frame
that an offline singer has captured. That singer counts on by the former clock, on which a later mute, unmute, removal or leave has no known tick ([model](../models/former_clock.pml)):

| The singer | Such a command |
|---|---|
| Has returned and stopped, or the song has certainly ended | Applies. It follows all of that singer's frames |
| Has not reached the room since | Gets 503, which names the longest wait: the song's length, or four hours if it has none |
| Has reached the room, but the former run has not reported its stop, as after a relaunch | Applies, because nobody may sing live after a mute. Its event has `is_capture_position_unknown`, and the former run's frames of that song are still accepted |

A record from a backup of etcd would reopen a closed room, or repeat a take id. So a lost room is placed only once the stores have
[confirmed etcd](../docs/etcd.md#incarnations), and two of the room's have shown that it has no later take than its record. It waits while they are down.
