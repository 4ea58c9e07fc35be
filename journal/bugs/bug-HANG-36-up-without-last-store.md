# HANG-36: `cuckoo up` failed without the last store's directory

**Found by.** An independent tester of the fixes, placement and command line.

**Symptom.** It started three of four stores, and gave up on them after 120 s.

**Cause.** The fix of HANG-20 still counted stores by their highest directory.

**Fix.** `node-counts.toml` has the store count too.

**Cost.** Removing the last stores needs `--stores` once.

**Tests.** `RealProcessUpTest.StartsTheLastStoreWhenItsDirectoryIsLost`; `tests/repro/operator/up_fails_without_last_store.py`.
