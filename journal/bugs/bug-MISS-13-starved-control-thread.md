# MISS-13: commands were late when the control thread got no CPU (partly fixed)

**Found by.** An independent tester, overload.

**How it showed.** With other processes on a full mixer's core, a wave of stops had a p99 of 2.1 and 2.9 s
(`tests/repro/overload/control_thread_starved_at_stop_wave.py`).

**Cause.** The control thread ran at nice 10, to give way to mix threads. Real-time threads preempt it anyway, so that
only gave its share to other processes.

**Fix.** It keeps its priority where the real-time policy is permitted.

**Cost.** None.

**Tests.** `ThreadedRealTimePolicyTest.OtherThreadsKeepTheirPriorityIfRealTimeIsPermitted`.

**Still open.** The script needs idle cores, so the gain is not measured. At a load average of 60 to 90 it had a p99 of 13.3 s, against 0.6 s in its control. Time that a hypervisor takes
is not affected, nor is a mixer without the real-time policy. `SingingRoom.ExpectedFailureMiss13CommandWhileEveryMixerLacksCpu`
shows that remainder in the simulator: a command needs several turns of the control threads, and no other mixer has time to take the room.

**Later.** Such a command also [was rewritten without end](../waves.md), which is fixed. It now takes about ten turns of the control threads, so it misses 1 s if those are over 100 ms apart.
