# MISS-48: commands are late in a large cluster when the primary is cut from etcd (open)

**Found by.** An independent tester, recorded histories.

**Symptom.** With 300 nodes and commits of 60 to 100 ms, a command took 2.2 to 2.8 s.

**Cause.** Probably the time to detect a lost etcd, which grows with the node count.

**Fix.** None tried.

**Tests.** `tests/repro/history/slow_etcd_cut_in_large_cluster.py` fails.
