# HANG-294: with many coordinators, a stall of etcd starts an overload that sustains itself (fixed, but slower than its target)

**Found by.** An independent tester, limits.

**Symptom.** With 100 coordinators, 31 to 96% of calls failed 10 to 20 s after a stall of 3 s. etcd's reads rose 9 to 19 times, and a nearly idle cluster of 180 nodes opened 10,000 connections.

**Cause.** Slow requests made extra reads, offers and waits, under budgets and limits that were per coordinator. After a stall, every coordinator also asked every store and node to confirm etcd,
and polled every mixer whenever an indexer was slow. A client tried every coordinator in its list. [HANG-450](bug-HANG-450-stalls-multiply-indexers.md) and [HANG-451](bug-HANG-451-slow-calls-open-connections.md) added to it.

**Fix.** [Budgets that follow successful calls, and a window in each mixer](../retry-budgets.md). [The indexers confirm a period](../etcd-periods.md#confirmation-through-an-indexer) and poll the mixers for the others.
A client gives up after eight error responses.

**Result.** The tester's script passes, in one run. With 200 coordinators every run recovers, but [not always within 5 s, and with more than twice the reads](../../docs/scale.md#stalls-of-etcd).

**Cost.** A command that gets no token follows a failover up to 400 ms later, until its primary counts as unreachable. An overloaded mixer answers 429, and so does one whose requests mostly take over 1.2 s for another reason, beyond 64 at a time.
A coordinator's first call to each mixer waits for a handshake. While no indexer can confirm etcd, another coordinator waits for its turn to ask the stores: on average, 250 ms for each coordinator.

**Tests.** `ManyCoordinatorsTest`, `DelegatedConfirmationTest`, `RequestWindowTest` and `CoordinatorPoolTest.SharedOutageCostsEightAttemptsAcrossALongList`. `tests/load/measure_etcd_stall_recovery.py` measures the target.
