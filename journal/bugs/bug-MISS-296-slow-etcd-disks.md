# MISS-296: syncs of 100 ms failed tickets and seeks (failures fixed; latency marginal)

**Found by.** An independent tester, who delayed the syncs of a real etcd.

**Symptom.** With commits of 220 to 280 ms, 17 to 100% of tickets got 503, and up to 19% of seeks 504.

**Cause.** etcd's reads then take 330 to 460 ms. A read that ended over 500 ms after its barrier was repeated after another one. Quick lease renewals kept the reads' timeout at 700 ms, and each timeout shrank the window of writes too.

**Fix.** Only a read's start must be within 500 ms of a barrier, and that barrier is sent beside the read. An attempt gets its whole timeout. Reads, writes and renewals have their own statistics. [The design](../etcd-path.md) has the argument and the figures.

**Tests.** `ReadBarrierTest.SlowReadIsSentOnceAndBesideItsBarrier` and `MemberSelectorTest.SharedSlownessChangesNoMemberAndFailsNoCall`. The simulated scenario `etcd-slow-commits` now delays reads too.
`DiscardsTheResponseOfAReplacedLeader` required a read to hold a write that began after it. That case is replaced by three in which the write ends first.

**What remains.** The tester's script passed in 10 of 12 runs. In one, a ticket timed out, for an unknown reason; a follower's reads take up to 1.2 s. In the other no call failed, but the seek p99 was 1,262 ms.
With 30 coordinators, one of two runs had a p99 of 1,324 ms. The slowest commits take 430 to 500 ms. By reading, a seek is written again if its commit takes 170 ms longer than the mixer's last one, and can also wait for the room's previous write.
A position that allows for the slowest recent commit should help, and was not tried. This is part of [MISS-36](bug-MISS-36-commands-with-slow-etcd.md).
