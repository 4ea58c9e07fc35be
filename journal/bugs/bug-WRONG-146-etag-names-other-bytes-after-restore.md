# WRONG-146: the ETag of a stem or a sum names other bytes after a restore

**Symptom.** Revision 2 is downloaded but not yet copied when the cluster is lost. After the restore, other frames make revision 2. Its stems and their sum have the former ETags, so a cache or a resumed download mixes two files. Found by reading, and reproduced on real nodes.

**Cause.** These ETags covered only the revision's number and the count of erasures. The renditions' already covered the stems' hashes.

**Fix.** Both use `identify_take_audio`. The coordinator's file cache has the same key, so it is correct after a rollback of the stores too.

**Test.** `test_revision_number_that_a_restore_reuses_has_other_etags` in `tests/regression/test_archive.py`.
