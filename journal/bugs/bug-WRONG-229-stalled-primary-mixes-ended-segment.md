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
