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

**A 504 in the script.** Two runs had got one for a mute among 1,200 rooms, and none had before the save lease. One later run passed. Then both builds ran side by side, five times each, on a machine with a load average above 100.
A mute got 504 in three runs of 1791ec25, which has no lease, and in five of 6a17ad89. At a load average under 30, three more runs of 1791ec25 and of a build with the lease had no 504, and their 48 mutes took at most 86 and 79 ms.
So a lack of CPU suffices (MISS-13), but the first two runs were not traced. By reading, the lease adds little load here: a room without an
open take sends no request for the lease, which leaves eight rooms and at most 20 reads of etcd a second per mixer.
