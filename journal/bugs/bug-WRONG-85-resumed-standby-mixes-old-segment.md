# WRONG-85: a standby that resumed sent mixes of an old segment

**Found by.** A developer, in simulated seed 51004953.

**Symptom.** `seek_position` failed: a standby sent two offline members six ticks of a segment that the room had left 1.2 s earlier.

**Cause.** The standby was cut from the primary, and backed up all members. Its mix thread hung 0.55 s later, for 1.8 s. It then took queued packets for a live stream, and went on
serving all members, also those who could not relay the events that it had missed.

**Fix.** A backup for all ends with a stall of over 600 ms. A thread does not count its own stalls in a peer's silence, so that silence now starts one only within 1.2 s of the last beacon.
Members who stream are served as before.

**Cost.** Two comparisons in a standby's rules.

**Tests.** `MixThreadPairTest.BackupForAllDoesNotOutlastAStallOfTheStandby` and `MixThreadPairTest.StandbyThatResumesWithoutBeaconsServesOnlyMembersWhoStream`.

**Wrong guess.** The second rule alone left the seed failing, because the backup had begun before the stall.
