# SEC-263: an erasure is complete on a coordinator without `archive`

**Found by.** The operator tester.

**Symptom.** After `cuckoo up --archive` and then `cuckoo up`, removals succeed and the archive keeps the audio.

**Cause.** Such a coordinator was refused only once a take had moved.

**Fix.** `confirm_removal` fails if the bucket has an archived take, or if the cluster has an object store and the coordinator none. In a restored cluster such a coordinator answers no read. `cuckoo up` keeps archiving once its directory has a take.

**Cost.** Removals get 504 on such a coordinator while `archive` is being rolled out.

**Tests.** `ArchiveGuardTest.ConfirmsNoRemovalThatCannotReachTheArchive`, `ARestoredClusterGivesNoAnswerWithoutTheArchiveSetting`, and `test_removal_needs_the_archive_setting_once_a_take_is_copied`.
