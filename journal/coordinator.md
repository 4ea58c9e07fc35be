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
