# LOSS-204: a take whose log could not be created was lost unreported

**Found by.** Independent tester, clients

**Symptom.** With a full quota or no inodes at a song's start, the next upload succeeded, although 599 of 719 frames were lost.

**Cause.** The run's open log of unknown takes stayed writable, and advanced past the take. Nothing on the device then named the take.

**Fix.** That log lists each unfinished take of its run until the take's own log is synced, and stays for as long as it lists one. A recovery that lacks a listed log reports an unknown end.

Not advancing the log would have been worse: after an orderly close its end is known, so the next run would have declared the take empty, and complete.

**Cost.** One new field in the checkpoint, which earlier releases ignore. The frames themselves cannot be kept without space.

**Tests.** `SpoolTest.ATakeWhoseLogCannotBeCreatedIsReportedAsUnknown`, `ASavedTakeThatNeverHadALogIsNoLoss`.
