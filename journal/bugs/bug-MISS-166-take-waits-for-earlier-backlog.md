# MISS-166: a take waits for the backlog of an earlier take (open)

**Found by.** Restoring the limit of `all_saved` to that of 3f11dee7.

**Symptom.** In seed 92005 of `--store-outages`, two singers went offline in take 8, missed takes 13 and 17, and returned at 113 s with 100 s of frames.
Takes 13 and 17 had all their frames at 110 s, and finished with take 8, at 147 s (simulated). The promise is 30 s after a take's own backlog. No frame is lost.

**Cause.** A client sends its frames and declarations in order. Until the declaration arrives, the mixer cannot know that a connected singer has no frame of a later take, and the first revision must lack none.

**Why it stays.** The client would have to declare a missed take ahead of its backlog, but the mixer tracks one settled sequence per seat. That is a change of the protocol, and was not tried.

**Test.** `SlowRandomFaultsTest.AMissedTakeDoesNotWaitForTheBacklogOfAnEarlierOne`, a scripted case. Seed 92005 stopped showing the bug after unrelated changes, and is an ordinary test again.
