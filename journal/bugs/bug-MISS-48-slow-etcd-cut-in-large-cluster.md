# MISS-48: commands are late in a large cluster when the primary is cut from etcd (fixed, with little margin)

**Found by.** An independent tester, recorded histories.

**Symptom.** With 300 nodes and commits of 60 to 100 ms, a command took 2.2 to 2.8 s.

**Cause.** A mixer counts etcd as lost after 2 s in a cluster of 300 nodes, against 650 ms in a small one. In the simulator, with commits
of 80 ms, the slowest command took 1.6 to 2.3 s in three seeds with 290 added nodes, and 0.8 to 1.1 s without them.

**Fix.** The timeout must outlast a renewal interval and a change of member, so it stays. But a room whose write has been unanswered for a renewal interval and 400 ms, with no renewal in that time, counts etcd as lost: 1.1 s in a large cluster.
That alone would move rooms in every election, because standbys notice one later. So a standby now reports the loss once its renewal is 150 ms late, as it already did in a small cluster. An election
began before the write did, and has thus reached every standby first. Clusters of up to 75 nodes behave as before.

**Tests.** `SlowControlPlaneLimitTest.PrimaryCutFromEtcdInALargeCluster` passes: with commits of 180 ms, the slowest command of its four seeds takes 1,976 ms, against 2,559 ms (simulated). The limit is 2,000 ms, so other seeds can miss it.
The rooms that an election moves in a large cluster were not counted again.
