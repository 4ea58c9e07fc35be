# MISS-156: the status listed a store just after its retirement

**Found by.** The API test of 3f11dee7, run against this release on a busy machine. Today's test has the same assertion.

**Symptom.** `DELETE /v1/nodes/store-0` succeeded, and the next status still had the store as `down`, without `is_stale`.

**Cause.** The status shows the stores' states of up to 2 s ago if etcd takes over 200 ms. A drain and a retirement read newer states, and did not keep them.

**Fix.** All three read through `refresh_store_statuses`, which keeps the newest answer.

**Test.** `StoreStatusTest.RetiredStoreIsAbsentEvenIfTheNextReadOfTheStatesFails`.
