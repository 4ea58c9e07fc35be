# MISS-10: a room that loses all three mixers (within 2 s, but not 300 ms)

**Found by.** Fault scenarios. All figures are simulated.

**How it showed.** While a room's mixers were cut off from the cluster but not from its members, a command took up to
3.8 s. If they all die, the room is silent for 6 to 8 s.

**Cause.** The room was placed again only once the mixers' leases had ended.

**Fix.** A primary that has lost most of its peers, and has lacked etcd for about a second, asks its members to rejoin.
They do if no standby has etcd either, and tell the coordinator why. It then places the room again if the three mixers
answer neither directly nor through another mixer. Both sides of the partition have to agree.

**Cost.** A cut of 1.2 to 3 s now moves the room, which interrupts its mix for about four round trips. With a round trip
of 150 ms, cuts of 1.3 and 1.6 s failed `timeliness` in all of six runs, and cuts of up to 1 s in none. There is one new
uplink flag and one optional header. A room with a client that lacks the flag behaves as before, since that member would
be left behind.

**Tests.** `SlowRecoveryTest`, which no longer discards the command latency;
`RoomRouterTest.JoinThatASilentPrimaryRequestedDoesNotWaitForItsLease`; `SlowPromisedLimitTest.GapOfARoomWhoseMixersAreCutOff`.
`room-mixers-cut-off-during-seeks` failed with 5 of 6 random streams before, and with none of 12 after.

**Failed attempts.** At first members also rejoined when only the primary was cut off. Requiring that the primary still
hears its standbys stopped that, but the scenario then failed as before. So members check their standbys.

**What remains.** Dead mixers cannot ask for a rejoin, and even a quicker recovery needs a join and a handshake after the
detection, which do not fit in 300 ms. `SlowExpectedFailureTest.Miss10RoomThatLosesAllItsMixers` shows it. By reading, a
large cluster still misses 2 s in a partition, because its nodes notice a loss of etcd later.

**A quicker recovery, tried.** A member whose primary is silent sent its rejoin as if the primary had requested it, so that the coordinator did not wait for the leases. The gap of
`room-loses-all-mixers` fell from 6,620 to 1,660 ms, and that of `power-loss` stayed at 8,000 ms. It was left out: one member's outage would then place a room again whenever a
coordinator cannot reach its mixers, although they still serve the other members and have etcd, so that nothing makes those members follow. The join, the handshake and the first
mix take four round trips, which is 720 ms at the promised 180 ms, so no recovery meets the limit.

## The quicker recovery, with a fence

The objection above was that mixers which still have etcd never learn of the new placement. Its commit now also deletes their registrations. A mixer that is alive then
either sees that and reads its rooms' records, or has lost etcd, which the members' lease already covers. If only its watch stalls, it mixes on, but can neither commit nor pass a capture fence.
So any rejoin may place a room whose mixers are all silent, and no client flag is needed.

| Change | Gain |
|---|---|
| Silence is enough | 6,620 to 1,660 ms, as above |
| A member who hears no mixer rejoins after 600 ms and up to 125 ms, instead of 1 s and up to 625 ms | To 900 ms at a round trip of 36 ms, and 1,430 ms at 170 ms |
| A rejoin starts the mixers' next polls at once | Not measured. With 1,000 mixers the poll interval alone is 2 s |

`power-loss` fell from 8.0 to 6.4 s, of which the outage is 3 s. The limit of 300 ms is still missed.

**Silence needs a witness.** In seed 93009499 a coordinator that had been cut off took all mixers for silent, and placed a room again that had a live primary.
A mixer is now silent only if the relay that fails to reach it answers a ping itself.

**Rejected.** A lease's remaining time would prove a loss of etcd without a write, but etcd reports whole seconds, and a large cluster's mixers notice the loss only after 2 s.

**Tests.** `SlowLostMixersTest`, `RoomRouterTest.RejoinDoesNotWaitForTheLeaseOfASilentPrimary`, `Admission.PrimaryWithEtcdGivesUpARoomThatWasPlacedAgainForItsSilence`, and that seed.

## Two defects of placing a room for its mixers' silence

A review found both by cutting a room's three mixers off from the other mixers, but not from etcd (`tests/mixer/silent_primary_test.cpp`, simulated).

| Defect | Cause | Rule |
|---|---|---|
| A former standby took the room back after 0.9 s, with the former clock and no wait for the members | The new primary's claim kept every standby that was still registered. Before, a lost room's mixers had been unregistered | The claim names no silent mixer |
| The former primary kept the room and its members, at 2 of 5 timings | It saw the new record between a commit and its announcement. The log dropped the request to reload, because a write in progress was taken to find any conflict, but that one had already committed | A request to reload outlasts a write |

The first test of the second defect passed: the mixer's new registration caused a second check 250 ms later. It fails only if one check sees both the deletion and that registration.
