# LOSS-211: a coordinator that cannot reach the stores archives none of its share

**Found by.** The operator tester.

**Symptom.** Half of the takes are not copied, and no metric or log line says so.

**Cause.** The groups were divided among all registered coordinators, and a failed listing was discarded.

**Fix.** A coordinator lists itself under `archivers/` while its bucket is usable and most of its stores answer, and the groups are divided among those. One without `archive` has no share. `cuckoo_archive_unavailable` is 1 on a coordinator that is cut off.

**Cost.** One etcd key and one watch per coordinator.

**Tests.** `ArchiverShare.*`.
