# The loss of a zone

All figures are simulated unless stated. A zone is a rack with a third of every role.

## The problem

In one run on real processes, a zone was killed and restarted, and then another was killed, at under 60% load. No frame was lost, but 5% of the rooms were
refused, 179 of 731 takeovers were counted as false, and downloads timed out with two coordinators up. `workloads/faults/zone-loss.toml` reproduces all three.

| 9 mixers of 120 seats, 3 stores, an outage of 15 s | Before | After |
|---|---|---|
| Rooms refused, of 324 | 101 | 6 |
| Changes of primary without a fault, of all | 54 of 180 | 12 of 142 |
| Longest gap | 90 ms | 90 ms |

With 30 mixers and 12 stores, 4 of 556 rooms were refused, all within 1.2 s of the loss of etcd's leader, and the longest gap was 140 ms. Twelve seeds of the file passed every check.

## Refused rooms

**The survivors reserved for a second zone.** Two racks gave each mixer a capacity of 50%, so the cluster advertised 360 of its 702 seats, with 420 taken.
Until the dead mixers' leases ended, it advertised less still, because half of each mixer's quota was with silent peers.

The loss of a rack now spends its reserve, and silent peers of a lost rack leave the shares at once. A mixer must then tell a lost rack from a cluster of two.

| Option | Why not |
|---|---|
| No reserve for a rack unless there are three | A deployment of two racks would lose its guarantee |
| Each mixer reads or watches the roster | 667 mixers would list 1,300 records at the worst moment (calculated), or hold a fourth watch |
| Coordinators tell the mixers | One coordinator that is cut off from a rack would make the capacity oscillate |
| **Each mixer remembers the deaths that it saw** | Chosen. One that starts during the outage reserves too much, which is the safe error |

The first version still refused a room 0.5 to 0.9 s after the zone's return, in two of three seeds: peers reported their shares of the smaller cluster for one more poll, and those summed to 100%.
For four polls after a return, a mixer therefore reserves for one peer only.

## False takeovers

The checker counts every change of primary without a fault as false. These were handovers between mixers that the halved capacity had all put above it. The remainder are of two kinds:

- After the zone's return, and mostly after the second loss, mixers above their capacity hand rooms to the empty zone. That restores the reserve, and passes `timeliness`.
- In one room whose primary died before its first mix, both standbys took over in the same tick, and one yielded after one mix.

Giving the empty zone all first standbys would avoid most of the first kind, but costs as many changes of placement. It was not built.

## Downloads

Measured on real processes: every download that timed out had been sent to the dead coordinator. The harness's player drew a coordinator at random and waited 30 s for it.
It now uses the one that created the link. No download failed on a live coordinator.

## Replicas

This was found by reading, because three stores never move a group; `Fault.AnotherRackMayFailOnceTheReturnedStoresAreActive` shows it. With more, the groups of an absent zone move after 15 s, and each then has two replicas in one of the other zones.
They moved back only once the copies were complete, 64 groups at a time and to any store. The returned stores were `up` meanwhile, and takes could not be read after the loss of another zone.

| Option | Result |
|---|---|
| Leave the replicas on an absent zone until its stores are lost | Built. It copies nothing in a short outage, but leaves two copies for 5 minutes, fails `Fault.DeadStoresAreReplacedAndThenRemovedFromTheMap`, and does not help after a longer one |
| **Move them, and undo that when the store returns** | Chosen. The map names the displaced store, which still has most of the data. The status counts the groups that share a rack |

A long outage still makes the other zones copy a third of all data.

## On real processes

Measured, one run each, on two shared CPUs. With 9 mixers of 20 seats and 6 stores, every check passed: the longest gap was 95 ms, all 193,031 frames were saved, no download failed, and
one of 50 rooms was refused, 80 ms after the first loss. A room that lost all three mixers had a gap of 880 ms.

## The reserve in detail in 0.2.0

While its peers together are above their capacity, as after a restart, a mixer keeps that many seats for their rooms.
While any mixer is above its capacity, coordinators also refuse a room that the cluster as a whole has no seats for.
A thread holds standby roles for at least three times its seat limit. A room whose only other peer is full lists one standby.

**After the loss that the reserve covers, every mixer is within its seat limit.** A mixer's standbys come from its peers: its 12 neighbours on a ring that alternates between racks,
without those in its own rack, unless all others are draining. If a large rack leaves it fewer than two, it also pairs with distant mixers.

A mixer's share is its seat limit divided by the sum of its peers' limits, and it may name a peer as first standby for that share of the peer's capacity.
A thread's capacity is its seat limit divided by one plus the K largest shares of its peers; with P equal peers, P / (P + K) of the limit.
A thread above its capacity spreads its first standbys in proportion to the peers' free seats instead.

**The loss of a rack spends the reserve for it.** The survivors then keep that of `two_mixers`, so three large racks keep 71% of their capacity, and admit rooms again once etcd has a leader.
A rack is lost while none of its peers answers, or over half of its mixers are dead. Drained and retired mixers are not dead, and a mixer knows only of the deaths since its start.
A rack of one mixer, or of under half the size of the largest, never counts as lost.
