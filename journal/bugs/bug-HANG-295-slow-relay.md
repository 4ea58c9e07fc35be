# HANG-295: one coordinator's slow link to etcd stopped the cluster's commands (fixed)

**Found by.** An independent tester, who delayed the packets of each coordinator to etcd by 400 ms.

**Symptom.** If that coordinator was the commit relay, 47 to 94% of all seeks got 504, and most new rooms were refused.

**Cause.** The relay took the constant latency for a queue, and shrank its window to one request, in which it sent only 20 ms of writes. Nodes stayed with it, because its probe never touched etcd.

**Fix.** A window shrinks only on a rising latency, and writes that wait for it share one request. A node whose write has waited 150 ms sends an empty commit through the next relay, and leaves the first if the write takes three times as long and over 300 ms.
That measures the relay's link, its CPU and its etcd member alike. The node returns when an empty commit through the first relay is quick. [The design](../etcd-path.md) has the figures.

**Cost.** While etcd is slow, one empty commit a second per node, and 100 a second in all.

**Tests.** `CommitRelayTest.RelayWithASlowLinkIsAvoidedUntilItRecovers`, `NodeLeavesASlowOrCutRelayForTheNextOne` and `StallOfEtcdIsNoFailureOfTheRelay`; `MemberSelectorTest.ConstantLatencyDoesNotLimitTheRate`; `CommitBatcherTest`.
