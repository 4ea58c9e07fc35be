# MISS-296: syncs of 100 ms failed tickets and seeks (fixed, with little margin)

**Found by.** An independent tester, who delayed the syncs of a real etcd.

**Symptom.** With commits of 220 to 280 ms, 17 to 100% of tickets got 503, and up to 19% of seeks 504.

**Cause.** etcd's reads then take 330 to 460 ms. A read that ended over 500 ms after its barrier was repeated after another one. Quick lease renewals kept the reads' timeout at 700 ms, and each timeout shrank the window of writes too.

**Fix.** Only a read's start must be within 500 ms of a barrier, and that barrier is sent beside the read. An attempt gets its whole timeout. Reads, writes and renewals have their own statistics. [The design](../etcd-path.md) has the argument and the figures.

**Tests.** `ReadBarrierTest.SlowReadIsSentOnceAndBesideItsBarrier` and `MemberSelectorTest.SharedSlownessChangesNoMemberAndFailsNoCall`. The simulated scenario `etcd-slow-commits` now delays reads too.
`DiscardsTheResponseOfAReplacedLeader` required a read to hold a write that began after it. That case is replaced by three in which the write ends first.

**What remains.** The slowest commits take 430 to 500 ms, and a seek can need two, so the p99 of 0.8 to 0.9 s is close to its limit. A follower's reads take up to 1.2 s.
In one of nine runs, one ticket timed out, for an unknown reason. With 30 coordinators, one of two runs had a seek p99 of 1.3 s, without a failure.
