# MISS-80: a standby that was paused while it received a room had a late clock

**Found by.** A developer, in seed 53007352. All figures are simulated.

**How it showed.** A gap of 418 ms, and `mix_complete` failed for frames that were 490 ms early. The successor mixed tick 513 after
the primary had mixed 534, and the singers sent nothing for half a second.

**Cause.** A standby takes its room clock from its first sync, which it read 487 ms late. The primary died before its next beacon, which
comes every 240 ms. A primary repeats a slow first sync with a fresh time, but it skipped that if the record had changed, on the assumption that the later sync
had corrected the clock. The same pause had held up that one too.

**Fix.** Until a sync has been answered quickly, the primary repeats the newest one, once. With 60 new rooms and a kill 10 ms after the pause,
the longest gap of six seeds fell from 960 to 1,400 ms to 140 to 220 ms.

**Cost.** At most one more request per room and standby.

**Test.** `SlowPromisedLimitTest.FailoverToAStandbyThatWasPausedAtTheRoomsCreation`.

**Still open.** If the primary dies just before the pause ends, nothing corrects the clock, and the gap is up to 1.5 s after a pause of 1.1 s:
`SlowExpectedFailureTest.Miss80PrimaryDiesWhileItsNewStandbyIsPaused`. The standby would have to ask the other one for the time, which was not built.

**The rest (fixed).** A sync said "the room time is now T", which a delay makes false. It now also carries the sender's monotonic time. Each poll of a peer bounds the offset of that clock, and the least delayed
one counts, so the standby knows the message's age. A bound that a later poll contradicts is dropped, as after a suspension of either machine. The repeated sync stays for a standby that has not polled its primary yet.
It costs about 20 bytes per sync and poll. The tests are `SlowPromisedLimitTest.PrimaryDiesWhileItsNewStandbyIsPaused` and `PeerClock`.
