# SEC-359: a second erasure of a user id is complete while a CDN has the voice

**Found by.** A test of the fix of SEC-266 with real processes. It is partly fixed.

**Symptom.** An erased id sings again, the take is served as `public` and deleted, and the next erasure is complete at once.

**Cause.** The wait started again only if the erasure found a take, or if the `finished` key of the last 7 days was absent.

**Fix.** With `cdn_max_age_s`, a take's deletion first deletes that key for each of its users.

**Cost.** One read of the manifest, and one of etcd per user. While etcd is down, such a deletion waits for one timeout of etcd.

**What remains.** A deletion must succeed without etcd, and retention does not use this route, so both leave the key. So does a deletion that overlaps the erasure. The stores would have to keep the users' hashes in a tombstone for `cdn_max_age_s`.

**Tests.** `RemovalApiTest.TheDeletionOfALaterTakeRestartsTheWaitForACdn`, and `ADeletionWithoutEtcdRestartsTheWaitForACdn`, an expected failure.
