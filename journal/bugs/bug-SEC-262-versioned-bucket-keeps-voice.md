# SEC-262: an erasure is complete while a versioned bucket keeps the voice

**Found by.** A review of the dependencies.

**Symptom.** Kept renditions, or a deleted take's stems, can be downloaded by version id.

**Cause.** Only the archiver checked the settings, once a minute.

**Fix.** Every deletion and erasure ends with `ArchiveGuard::confirm_removal`, which reads the versioning state. No rendition is kept in such a bucket; songs still are.

**Cost.** The credentials need `GetBucketVersioning` without `archive` too. A removal costs two or three more requests.

**Tests.** `ArchiveGuardTest.AVersionedBucketGetsNoRenditionAndConfirmsNoRemoval`, `ADeletionNoticesVersioningAtOnce`, and `test_versioned_bucket_stores_songs_but_confirms_no_removal`.
