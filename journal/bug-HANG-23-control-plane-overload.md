# HANG-23: overloads of the control plane (partly fixed)

**Found by.** Earlier benchmark runs ([control-plane-load.md](control-plane-load.md)). A later study of an overloaded
etcd, whose code was not merged, named the two causes below.

**How it showed.** The control plane was overloaded by 40,000 rooms in 60 s, collapsed on a machine short of CPU, and
moved rooms 92,000 times in a long overload.

**Cause.** Two reactions to a slow etcd added to its load. A node with a slow call probed all three members every 150
ms, for as long as that lasted and even while its own member answered: 17,000 reads a second for 850 nodes
(extrapolated). And one timeout of etcd at a commit relay made a node write directly, unbatched, for 5 s.

**Fix.** A node probes the other members only while its own is silent. After 2.5 s, which covers an election, it waits 5
ms per node between rounds, from 150 ms to 1 s. Only a failure of the relay itself makes a node bypass it.

**Cost.** After a long outage of etcd, a node of a large cluster can take 1 s longer to leave a dead member.

**Tests.** Both `MemberSelectorTest` cases, and `CommitRelayTest.TimeoutOfEtcdIsNoFailureOfTheRelay`.

**What remains.** The original runs need more machines and were not repeated, so the gain is not measured. One run of
`control_plane_benchmark DIR 2000 2:10 2:10 60:60 2:20 2:20` on four shared cores did not collapse, and logged no
takeover. In the overload, 35,424 commands failed, a creation took up to 4.1 s and a take up to 38 s. From 20 to 40 s
after it, 1 command failed, but 122 creations were still refused. The ceiling itself is unchanged.

Probes also sustained an overload in a small cluster. [HANG-22](bug-HANG-22-stop-wave-on-starved-etcd.md) has the failed attempt at that, and the expected
failures.
