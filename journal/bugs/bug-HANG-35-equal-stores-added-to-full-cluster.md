# HANG-35: adding stores of equal size left a full cluster without saving

**Found by.** An independent tester of the fixes, placement and command line.

**Symptom.** With three full and three empty stores, 5 of 10 takes were unfinished after 110 s.

**Cause.** The planner stopped at balance, and left groups with two full replicas. The fix of HANG-5 was tested only with much larger stores.

**Fix.** Such a group moves one of them, provided that two stores have 1 GiB free.

**Cost.** The new stores get at least two thirds of the replicas while the old ones stay full.

**Tests.** `Placement.AddedStoresOfEqualSizeLeaveNoGroupWithTwoFullReplicas`; `tests/repro/store/add_equal_stores_to_full_cluster.py`.
