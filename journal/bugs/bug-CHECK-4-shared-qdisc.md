# CHECK-4: the harness blamed the mixer for frames that its own network held back

**Found by.** An independent tester, overload.

**How it showed.** With AF_XDP, a stall of one mix thread's core failed `mix_complete` on another thread
(`tests/repro/overload/xdp_stall_blocks_other_thread.py`).

**Cause.** The queues of the harness's virtual link shared one queueing discipline, so one full ring stopped all of them.

**Fix.** Each queue has its own, as on a network card. The product is unchanged, and there is no cost.

**Test.** `RealProcessXdpNetworkTest.AStalledCoreDoesNotHoldBackAnotherQueue`.
