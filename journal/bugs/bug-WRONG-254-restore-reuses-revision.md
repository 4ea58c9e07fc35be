# WRONG-254: a revision number names other audio after a restore

**Found by.** The manual, which stated it; the rest of WRONG-146.

**Symptom.** Revision 2 was served but not copied. After the restore, other frames make revision 2.

**Cause.** The restored cluster counted on from the bucket's newest revision.

**Fix.** A cluster that registers a bucket with takes draws a `restore_id`, and each document has its writer's. A revision on top of another id's is 1,000,000 higher. A number from the clock would not do: two concurrent writers must choose the same one, so that one of them gets a conflict.

**Cost.** Revision numbers of a restored take jump once.

**Tests.** `ArchivedRevisionNumber.IsNotReusedAfterARestore`, and `test_restore_reuses_no_revision_number_and_no_etag`, which replaces the test that asserted the reuse.
