# HANG-31: stores that returned at a closed address got groups

**Found by.** An independent tester of the fixes, placement and decoder.

**Symptom.** Two stores came back under their ids on new machines with a closed port. 4 of 10 takes got 503.

**Cause.** The fix of HANG-10 covered only new ids. No peer had polled the new address, so none complained about it.

**Fix.** A store without groups that changes its address joins again, and only an answer from that address counts.

**Cost.** None.

**Tests.** `Placement.StoresThatReturnAtAnUnreachableAddressGetNoGroups`; `tests/repro/operator/moved_stores_unreachable.py`.
