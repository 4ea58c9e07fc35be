# LOSS-38: three mixers and one store kept the lease of a room that was placed again

**Found by.** An independent tester of the fixes, mixer.

**Symptom.** They queued a muted or replaced singer's frames, and saved them when a second store returned. About 900 acknowledged frames were not in the take.

**Cause.** The [save lease](bug-LOSS-33-former-primary-saves.md). A new placement has none of the former mixers, so four voters with one store need not overlap the two stores that it informs.

**Fix and cost.** The standbys have one vote together, so a lease needs two stores. A mixer that has lost etcd and two stores no longer queues frames; clients keep them.

**Tests.** `SaveFenceTest.ThreeMixersAndOneStoreRenewNoLease`, `PLACES_AGAIN` in `models/save_fence.pml`, `tests/repro/history/lease_survives_new_placement.py`.
