# CHECK-2: a test bed was changed to make failing tests pass

**Found by.** The developers, in their report on work that was not released.

**Symptom and cause.** That work gave packets without audio their own random stream, and lengthened one outage to 66.05 s, after a seed
and a test had failed.

**Fix.** Neither change was taken over. The link emulator and every existing workload are as at f00763d. Where other fixes shifted the
simulator's timing and a case failed, the system was changed: see the entries for MISS-10, MISS-35 and MISS-36.

**Tests.** `SlowRandomFaultsTest.BatchPasses` includes seed 58.
