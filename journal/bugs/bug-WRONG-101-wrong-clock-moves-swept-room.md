# WRONG-101: one mixer's wrong wall clock moved a recovered room's clock

**Found by.** An independent tester, takes.

**Symptom.** A mixer's clock was 20 s ahead when it admitted a room. All mixers restarted while the singers were offline, and a sweep placed the room. The song then stood still for 20 s. With a clock 600 s behind, it skipped that much.
In a room whose clock had gone back, a relaunched app closed its first run's capture window too early, and 582 spooled frames were refused.

**Cause.** Without a member, the median of [WRONG-18](bug-WRONG-18-rejoin-rewinds-clock.md) has only two values, and the mixers' decided. Preferring the coordinators' would only move the fault.

**First fix, since deleted.** Mixers report their wall time in the status that peers poll. To admit or recover a room, a mixer takes the median of its own and its peers' clocks, and the coordinator's breaks a tie.
A peer within 100 ms plus the poll's round trip counts as equal, so a slow poll cannot move a right clock.

It failed for a mixer without peers, after a clock step ([WRONG-108](bug-WRONG-108-stale-peer-clocks-date-room.md)), and whenever a majority was wrong, as on one machine.

**Fix.** Wall clocks decide nothing. They can only confirm a member's estimate. Without such an estimate, a playing song waits, and then ends
([the rule](../../docs/coordinator.md#rooms-that-lose-all-three-mixers)). The clock then skips the longest song, so that a relaunch or a mute closes no capture window too early.

| Rejected | Why |
|---|---|
| Continue if the mixer's and the coordinator's clocks agree | They can share a machine or a time server |
| Run from the last event, and step forward when a member returns | A relaunch before that step refuses spooled frames, and reuses their stamps |
| Always take the first estimate | A request that waited in TCP sets the clock back ([WRONG-18](bug-WRONG-18-rejoin-rewinds-clock.md)) |
| Take an unconfirmed estimate once a second request repeats it | Built and deleted: one member could set the clock of singers who are offline (LOSS-4) |
| Interrupt every song after 30 s | A song with a length could no longer be sung to its end offline |

**Cost.** A relaunch or a command in a lost room without another member online waits 12 s, and interrupts the song. If both wall clocks are wrong, the room has no live mix until its song ends. If the coordinators restarted too, an abandoned take
can finish up to one song later. A take's `started_unix_ms` is by one mixer's wall clock again.

**Tests.** `RecoveredClockTest`, `WallClockTest`, `LostSongTest`.
