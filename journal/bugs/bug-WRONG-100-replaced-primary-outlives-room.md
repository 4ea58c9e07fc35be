# WRONG-100: a replaced primary went on mixing a closed room

**Found by.** Simulated seed 53001006. It was not shown on real processes.

**Symptom.** Two mixers received nothing from the other mixers and the stores, but kept etcd. A member who returned 80 s after its room was deleted got a mix from one of them.
The other two mixers logged the same takeovers for as long as the partition lasted.

**Cause.** One of the two took over rooms that had no connected member, and did not hear that a healthier mixer took them back and closed them. A primary read its record only after a loss of etcd,
for a write, or for a save lease, and none of those came up. Its syncs still arrived, and their replies did not. Each repetition made a standby, which took over, found no record and released the room.

The mix had the right position: segment 22 is the room's stop. The checker reported it because it knows only segments that some client was told of, and this member's session ended before the announcement came.

**Fix.** A primary that has etcd and has lost one of the room's mixers reads the record every 5 s, and gives up the room if it is gone.

**Cost.** That read, for as long as a lost mixer stays in the placement.

**Tests.** `SingingRoom.CutOffPrimaryReleasesARoomThatItsSuccessorClosed`, and the seed in `workloads/regressions/`.

**Rejected.** The read could also make the mixer a standby of a later epoch. By reading, it would then take the empty room again, because it still hears no primary, and the room would move
every few seconds. Until the room is deleted, the mixer therefore learns of its successor as before, by its next write.
