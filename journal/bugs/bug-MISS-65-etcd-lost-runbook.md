# MISS-65: the runbook for a lost etcd did not start every member

**Found by.** Independent tester, operator's tools

**Symptom.** With two new disks, no member became healthy. After an interrupted rejoin, two of three did.

**Cause.** The command neither created the data directory nor deleted the file `rejoining`, which the unit refuses.

**Fix.** It does both.

**Cost.** None.

**Tests.** `tests/repro/operator/etcd_lost_runbook_fails.py`, which runs the runbook's commands and imitates `systemctl`.
