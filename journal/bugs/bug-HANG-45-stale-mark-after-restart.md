# HANG-45: an old disk's write mark damaged its successor after a restart

**Found by.** An independent tester, recorded histories.

**Symptom.** A mixer was frozen while a store got a new disk, was rebuilt and restarted. When the mixer resumed beside one dead store, reads and new rooms got 503 for good.

**Cause.** Marks had no order, so a store could not tell an older disk's from a newer one's. A flag in memory excused all of them after a rebuild, and the restart forgot it.
[HANG-34](bug-HANG-34-obsolete-mark.md) and [HANG-43](bug-HANG-43-marks-of-removed-store.md) had the same cause, and [WRONG-81](bug-WRONG-81-rebuilt-store-ignores-replacement.md) is its other side.

**Fix.** The disk's identity and each mark have a rebuild version. Before a damaged disk's answers count, it raises the version to the placement map's, and above that of every mark that it was shown. It ignores marks with a lower one.

**Cost.** 7 bytes in each mark. A store that returns to f00763d issues marks without a version, which the first start after the next upgrade ignores.

**Tests.** `Trust.MarkOfAnOldDiskDoesNotDamageItsSuccessorAfterARestart`; `tests/repro/known/stale_mark_damages_restarted_store.py`.

**Failed attempt.** The first draft raised the version as soon as a disk was damaged or empty. An empty disk that then finds that it had joined the map becomes unchecked, and would have ignored the marks that show
its rollback (found by reading; `Trust.DiskFromBeforeTheStoreJoinedTheMapIsDamaged` guards it).
