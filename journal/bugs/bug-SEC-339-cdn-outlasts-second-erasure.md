# SEC-339: a second erasure of a user id is complete while a CDN has a deleted take (open)

**Found by.** An independent tester of the fix of SEC-266. Release 0.2.0 has it too.

**Symptom.** With `cdn_max_age_s`, an erased id sings again, that take is served and deleted, and the id is erased again within 7 days. The first call says `is_complete`.

**Cause.** The wait restarts only at a user's first call, or at one that finds a take. A deleted take is not found.

**Next step.** No fix was attempted. The deletion of a take, and its expiry, could remove the key `finished` of each of its singers. One key for all deletions would keep erasures incomplete for as long as takes are deleted.

**Test.** `test_second_erasure_waits_for_the_cdn_copy_of_a_deleted_take`, an expected failure.
