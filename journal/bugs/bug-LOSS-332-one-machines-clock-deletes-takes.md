# LOSS-332: one machine's wrong clock deleted every take (fixed)

**Found by.** An independent tester of the operator's tools.

**Symptom.** With `retention_days` and two stores on one machine, a step of that machine's clock deleted all six takes of the day, from the stores and from the bucket.

**Cause.** Any two store processes counted as an agreement. The stores' sweep and the archive each had their own copy of that rule.

**Fix.** One function decides for both. It needs stores of two racks, or a majority if there is only one rack. A store's rack is its host name by default.

**Cost.** Nothing expires while only one of several racks is reachable.

**Test.** `Removal.OneMachinesWrongClockDeletesNothingThroughItsTwoStores`.
