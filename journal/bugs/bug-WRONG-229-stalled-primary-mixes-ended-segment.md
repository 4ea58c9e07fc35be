# WRONG-229: a starved primary goes on mixing a segment that a seek has ended

**Found by.** Overloaded runs, where it was filed as [CHECK-12](bug-CHECK-12-checks-under-starvation.md).

**Symptom.** A primary commits a seek, and its control thread stalls before the announcement. Its mix thread mixes the old segment for seconds. A successor that has consented, or that places the room again, must keep the committed position, and announces it late.

**Cause.** Only the control thread knew that a position might be committed, and only it could report that the position had expired.

**Fix.** Before each write with a new position, the control thread posts that position to the mix thread. It withdraws it 350 ms ahead if it is still unannounced, provided that its timer ran on time. That needs no answer from etcd, so an outage of etcd or of the coordinators holds no mix.
A position that is still pending 260 ms ahead is overdue. The mix thread then reports the health of a hung control thread, so a standby takes the room, and sends no mix from that tick on. It still acknowledges and saves frames.
Beacons carry the held position, so a standby whose control thread is stalled too does not mix the old segment instead. A successor drops the hold when it has the events, or when its own control thread reports that etcd is lost.

| Option | Why it is not built |
|---|---|
| Hold until the write's outcome is known | An outage of etcd would silence every room with a command in flight |
| Hold without a handover | The room would be silent until the 3 s after which a control thread counts as hung |
| The mix thread resigns the position, so that a successor may move it | It races with a control thread that is about to announce, and an announced position would move. It also does not reach a mixer that places the room again |
| Members carry the resignation to that mixer | That mixer has no earlier record from which to schedule the events again |

**What remains.** The announcement is still late if all of a room's control threads are stalled; members then hear no mix instead of a wrong one. A primary whose control thread runs on time, and that is then cut off with both standbys or crashes, is the documented case of a failure between a commit and its announcement.
A former primary can send a few mixes after its successor's later command, until the member has followed the new placement.

**Cost.** One more task for the mix thread per position. A control thread that stalls for about 350 ms during a command has that room handed over. Heartbeats have 9 more bytes per held room, after the beacons, where earlier mixers ignore them.

**Tests.** `StalledControlTest` stalls control threads at 18 moments of a seek. `PeerTableTest.BeaconsCarryTheirHeldPositions`.

## The mix thread resigns the position

The third option above is now built, because its race can be decided. `AnnouncementGate` is one atomic word with the announced sequence and the expired tick.
The control thread changes it just before it announces, and the mix thread when a position becomes overdue. Whichever is second fails.
An expired position goes to the standbys in the beacons, and their ledgers treat it like the control thread's own report of an expiry, which the Spin model covers.
So a successor moves the position whenever the primary's mix thread runs, however long the three control threads stall. Without this, the two new cases of `StalledControlTest` announced a seek 0.3 and 1.4 s late.

The starvation itself had a cause too: a mix thread that lost half of its time to the host left its control thread none ([shared-stalls.md](../shared-stalls.md)).

**Cost.** One compare-and-swap for each announced position, and 9 more bytes of heartbeat for each expired one, which earlier mixers ignore.

**Still open.** A mixer that places the room again has no beacon and no earlier record, so it keeps the position: `StalledControlTest.MixerThatPlacesTheRoomAgainKeepsACommittedPosition` is an expected failure.

**Tests.** `PositionHoldTest`, `StalledControlTest.SuccessorAnnouncesInTimeIfThePrimaryStallsForLongest` and `SuccessorAnnouncesInTimeAlthoughItsClaimIsSlow`.

**A replaced primary, also open.** In the run of the whole peak, one mixer with stolen CPU time caused 1,283 violations of `seek_position`. The reported examples are mixes of an ended segment, a second after another mixer had taken that room.
The room's history was not kept. The likely cause is that neither the former primary nor the members on its machine heard the successor. Only a lease on mixing would stop that, and it would silence rooms whenever etcd and the standbys are unreachable.
`StalledControlTest.ReplacedPrimaryMixesAnEndedSegmentForMembersWhoHearNoOtherMixer` is the expected failure.
