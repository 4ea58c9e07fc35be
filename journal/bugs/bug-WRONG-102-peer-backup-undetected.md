# WRONG-102: a store on a rebuilt peer's disk did not detect it

**Found by.** An independent tester, operator's tools.

**Symptom.** A store was restored from the backup of a peer that had once been rebuilt, and the third store was written off. A finished take got 404, and a deleted one returned (S13, S22). The fix of
[HANG-45](bug-HANG-45-stale-mark-after-restart.md) caused this.

**Cause.** A store ignores write marks with a lower rebuild version than its disk's. The peer's version outranked all of this store's marks.

**Fix.** The disk's identity has the id under which it was last verified. A store with another id checks the marks of every version.

**Cost.** None.

**Failed attempt.** Counting such a disk as damaged at once: an independent tester found that one brief start under a wrong id then blocked an intact disk beside a dead store (`tests/repro/history/wrong_id_damages_intact_disk.py`).

**Limit.** Disks of f00763d have no rebuild version, so the marks reveal them. A backup by a commit between HANG-45's fix and this one has a version but no id, and is not detected. Nor does a lower mark undo a comparison that had no witness ([LOSS-7](bug-LOSS-7-hidden-rollback.md#what-remains-and-why)).

**Tests.** `Trust.StoreOnTheBackupOfARebuiltPeerIsDamaged` and `tests/repro/operator/peer_backup_undetected.py` fail without the fix.
