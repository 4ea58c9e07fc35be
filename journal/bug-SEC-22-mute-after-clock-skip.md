# SEC-22: a mute in a room whose clock has skipped does not stop an offline singer's frames

**Found by.** The review of the fix of WRONG-101. Commit 3f11dee7 dated such a mute by wall clocks.

**Symptom.** All three mixers of a room are cut off with one singer, and no other member rejoins. The room is placed again, and the backend's mute is confirmed.
The singer sings on for 10 s, and returns. The stores then have 485 frames from over 0.5 s after the mute (simulated). A removal is dated in the same way.

**Cause.** Without a member's clock, the room skips four hours of ticks, so that no capture window closes too early. The mute's tick is therefore after every position of the song.
The fence stops the former primary, but the new one admits the frames that the singer resends.

**Still open.** The take has `is_interrupted` if its song was playing, but the answer to the mute does not say that it misses an offline singer.

| Option | Why it is not built |
|---|---|
| Date the mute by wall clocks | Clocks that are behind refuse frames from before the mute, which was WRONG-101 |
| Date it by the time that has certainly passed, by the indexer's monotonic clock | Close to exact unless the indexer restarted, and never late. A capture window would need an end on each side of the skip |
| Take the length of the skip from the first member who returns | Exact, but frames must wait for it, and a relaunched app has no clock |

**Test.** Expected failure: `WallClockTest.MuteInAnInterruptedTakeRefusesLaterFrames`.
