# SEC-22: a mute in a room whose clock has skipped does not stop an offline singer's frames

**Found by.** The review of the fix of WRONG-101. Commit 3f11dee7 dated such a mute by wall clocks.

**Symptom.** All three mixers of a room are cut off with one singer, and no other member rejoins. The room is placed again, and the backend's mute is confirmed.
The singer sings on for 10 s, and returns. The stores then have 485 frames from over 0.5 s after the mute (simulated). A removal is dated in the same way.

**Cause.** Without a member's clock, the room skips four hours of ticks, so that no capture window closes too early. The mute's tick is therefore after every position of the song.
The fence stops the former primary, but the new one admits the frames that the singer resends.

**Fix.** The room confirms no command whose position it does not know. At the skip it lists the runs that may be capturing, each with the time that its song can still last.
A mute, unmute, removal or leave of such a user gets 503 until the user returns or that time has passed on the room's monotonic clock ([the rule](../../docs/coordinator.md#rooms-that-lose-all-three-mixers)).
The command then follows every frame, so no frame needs a date.

**Limit.** A second join replaces a run that has usually been killed, and whose clock is gone with it. A run can also return and never report its stop. No evidence will come in either case, and
the user is in the room. The command then applies to the live mix, the seat and later takes, and its event has `is_capture_position_unknown`.

| Option | Why it is not built |
|---|---|
| Date the mute by wall clocks | Clocks that are behind refuse frames from before the mute, which was WRONG-101 |
| Date it by the time that has certainly passed, by the indexer's monotonic clock | After a restart of the indexer it is early by any amount, and refuses frames from before the mute |
| Take the length of the skip from the `room_time_ns` of the singer's rejoin | The request's delay has no bound (WRONG-18), and dates the mute early by as much. A removed singer's rejoin is refused, and an upload has no clock |
| The app measures the skip, and sends it with each upload | Exact, but a relaunched app and libcuckoo of 3f11dee7 have no such value, so their frames would wait forever |
| Always apply the command, with the warning | Confirms a mute that a wait can make true |
| Always wait | A relaunch is a usual cause of the skip. That user could then sing live and not be muted, for up to four hours |

**Wrong guess.** The wait first ended only at a media packet. An app that sent only HTTP requests could then control the song and not be removed. Any join or command of the user now ends it.

**Tests.** `WallClockTest`, `FormerClockTest`, and `models/former_clock.pml` with 6 planted faults.

**Still open.** The limit above is listed as a known issue again, because a run that is alive does know its position. `WallClockTest.MuteAfterASecondJoinRefusesLaterFramesOfTheFirstRun` is the expected failure.
The remaining design is the fourth option for runs that have the value, and today's answer for those that lack it. It changes the upload request, the spool and both clients, and has not been built.
