# WRONG-81: a rebuilt store ignored its replacement's write marks

**Found by.** An independent tester, recorded histories.

**Symptom.** After the faults of [WRONG-44](bug-WRONG-44-resumed-store.md), a store that reached peers and mixers but not etcd stayed verified if its process had ever been rebuilt. A finished take got 404, and a deleted take and an erased user returned.

**Cause.** A rebuild excused the marks of all unknown incarnations until the process ended, later ones too.

**Fix.** Only marks with a lower [rebuild version](bug-HANG-45-stale-mark-after-restart.md) are excused.

**Cost.** That of HANG-45.

**Tests.** `Trust.RebuiltStoreIsDamagedByTheMarkOfItsReplacement`; `tests/repro/known/rebuilt_store_ignores_replacement.py`.
