# WRONG-24: a late retry applied a command twice, or a rejected one

**Found by.** Known from reading; shown by an independent tester, known bugs

**Symptom.** It took 66 other commands (21 s), or 34 other rejections (10 s).

**Cause.** The record kept a fixed number of ids, however recent they were.

**Fix.** It keeps each command's id and result for 10 minutes (`command_history.cpp`), like a room's idempotency key.
Members' commands are limited to 256 applied and 256 rejected ones, and never displace the backend's.

**Cost.** About 30 bytes of the record for each command beyond the last 64 events.

**Tests.** `CommandHistoryTest.RetryWithinTenMinutesReturnsTheFirstEvent`,
`SingingRoom.ASeekPastTheEndStaysRejectedAfterManyRejectionsAndALongerSong`,
`tests/repro/known/late_retry_applied_again.py`.

**Rejected and remaining.** A bounded record cannot recognize random ids of any age. Without the limit on members, one
of them could make every write of the record over 100 KB.
