# LOSS-44: new directories were not synced in their parents

**Found by.** A tester's lead; confirmed by a developer, clients

**Symptom.** `take export` into a new directory synced the files and that directory, but not its parents (A13). POSIX lets a power loss
remove such a directory, perhaps after the take has been deleted. The missing calls were observed; no power loss was staged.

**Cause.** Neither the export nor `platform::create_directories` synced anything after creating a directory.

**Fix.** `platform::create_directories` syncs the parent of each directory that it creates, and the export uses it. That also covers a store's `data_dir`, the cluster marker,
`cuckoo up`, `cuckoo etcd rejoin` and the spool. The spool queues these syncs, because its callers must not wait for the disk (MISS-64).

**Cost.** A sync per new directory. A parent without read permission cannot be synced, and is skipped.

**Tests.** `ExportTest.SyncsTheParentOfEachDirectoryThatItCreates`, `tests/repro/known/new_data_directory_not_synced.py`. The other callers have no test of their own.

**A regression.** An independent tester of the fixes found that a failed sync made `take export` exit with 2 instead of 1. That is fixed (`tests/repro/history/export_sync_error_exit_status.py`).
