# SEC-20: a former primary saved a muted singer after the room had closed

**Found by.** An independent tester, live audio.

**Symptom.** A primary of 200 rooms and some singers were cut off. On the other side those were muted and their rooms closed. After the partition, the primary saved up to 14 frames from
32 s after the mute, which made a longer revision. One of 40 rooms that had only stopped got 25 such frames.

**Cause.** The first fence of [LOSS-33](bug-LOSS-33-former-primary-saves.md) took a missing record for one with sequence 0, and so ended. It also ended on a standby, which could take
the room again and save until its claim had committed.

**Fix.** A missing record renews no save lease, and makes the mixer give up the room. A standby has no lease, so every takeover first asks the stores.

**Cost.** A new primary accepts frames for saving about 20 ms later, and reads its record once more.

**Tests.** `SaveFenceTest.CutOffPrimarySavesNoMutedFrameAfterTheRoomClosedAndTheStoresRestarted`, `SaveFenceTest.StandbyThatLacksTheMuteSavesNothingBeforeItsClaim`,
`tests/repro/history/former_primary_saves_into_closed_room.py`.
