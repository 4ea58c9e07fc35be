# MISS-48: commands are late in a large cluster when the primary is cut from etcd (open)

**Found by.** An independent tester, recorded histories.

**Symptom.** With 300 nodes and commits of 60 to 100 ms, a command took 2.2 to 2.8 s.

**Cause.** A mixer counts etcd as lost after 2 s in a cluster of 300 nodes, against 650 ms in a small one. In the simulator, with commits
of 80 ms, the slowest command took 1.6 to 2.3 s in three seeds with 290 added nodes, and 0.8 to 1.1 s without them.

**Fix.** None tried. The timeout must outlast a renewal interval and a change of member, which grow to keep the load on etcd bounded. An
earlier report by a primary with a waiting command would move rooms in every election, because its standbys notice one later. An
election already moved 9 of 61 rooms in the large simulated cluster, and none in the small one.

**Tests.** `SlowExpectedFailureTest.Miss48PrimaryCutFromEtcdInALargeCluster` is an expected failure, and
`tests/repro/history/slow_etcd_cut_in_large_cluster.py` fails.
