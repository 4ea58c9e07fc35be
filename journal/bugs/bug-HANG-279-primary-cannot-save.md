# HANG-279: a primary that cannot save keeps its rooms (fixed)

**Found by.** An independent tester, on real processes. It is a regression: commit 3f11dee7 passes.

**Symptom.** The path from a primary to the stores drops large packets, or is congested, or the writer thread is suspended. No frame is saved, the room stays, and `/readyz` is 200 for the first two. The take finished after 902 s with a tenth of its frames (measured).

**Cause.** Frames moved to writer threads with connections of their own, and the health stayed with the control thread's small probes. Also, any answer counted as proof of a path, however late, so a congested link looked healthy.

**Fix.** Each writer publishes the placement groups in which its own connections reach no quorum in time, and all groups count for a thread that has not run for 3 s. A room's health, the quiet rounds, admission and readiness use that set.
A path is stalled from the moment that a probe is 750 ms old until some request is answered within 750 ms. A probe queues behind the chunks on its connection, and the store answers it without its disk. So it tells a bad path, which another mixer can avoid, from a slow disk, which none can.

An idle path carries small probes even through an MTU black hole, so a mixer that had lost its rooms would look healthy again and get them back. A probe on a stalled path is therefore padded to 9 kB, unless chunks or padding are already in flight.

| Option | Why it is not built |
|---|---|
| Move a room whose chunks are old | Slow disks would move every room, round and round |
| Pad every probe | It costs 26 kB/s per writer and store without any fault |
| Have standbys' writers probe at the full rate | It multiplies the probes by the number of threads. The control thread's probes already show a stall at the store, by the same rule |

**Cost.** One padded probe in flight per writer and unreachable store. A store whose appends take over 750 ms is also probed every 350 ms. A standby whose own path has the fault looks healthy until it has been tried once.

**Tests.** `WriterPathTest`: the three faults, the same faults on all mixers, and slow disks.
