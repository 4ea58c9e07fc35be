# HANG-283: a damaged or lost take blocks lists, retention and its own deletion

**Found by.** The operator tester.

**Symptom.** Lists get 500 at that take, and neither a deletion nor retention removes it.

**Cause.** Each of them read the take first, and failed with it.

**Fix.** A deletion goes on after `data_loss`. Retention then uses the index entry and the first revision's document. A list has such a take with the state `damaged`. Leaving it out, or naming it in a field that existing programs ignore, would be a wrong answer.

**Cost.** A list can have that new state.

**Tests.** `ArchiveDamage.AMovedTakeThatTheBucketHasLostCanBeDeleted`, `RetentionDeletesADamagedTake` and `AListNamesADamagedTakeAndGoesOn`.
