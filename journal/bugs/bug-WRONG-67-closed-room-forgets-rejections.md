# WRONG-67: a closed room forgot its rejections

**Found by.** A developer, while fixing WRONG-62.

**Symptom.** The retry of a rejected command got 404 instead of its first result once the room had closed (C5). So did the retry
of an applied command that was not among the last 64 events.

**Cause.** The key that outlives a room's record had only the recent events.

**Fix.** It has all the results that the open room kept.

**Cost.** A larger etcd value for 10 minutes, at most as large as the record.

**Tests.** `ClosedRoomTest.RetryOfARejectedCommandIsRejectedAgain`.

**Regression.** An independent tester of the fixes, API, found that the first version kept only 32 of the last 64 commands if they were
over 10 minutes old. `CommandHistoryTest.DeletedRoomKeepsItsLastCommandsOfAnyAge` covers that.
