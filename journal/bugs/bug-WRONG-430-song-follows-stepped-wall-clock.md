# WRONG-430: a room that is placed again follows a stepped wall clock (fixed)

**Found by.** An independent tester, on real processes.

**Symptom.** The servers' wall clocks step by 1.5 s, and all mixers restart. The singers' backing tracks jump by 1.5 s, and each stem has a hole of 74 frames in a complete take (measured).

**Cause.** A member's estimate lacks the delay of its request. The mixer corrected that by the wall clocks, if both agreed and were within 2 s. It cannot tell such a delay from a step.

**Fix.** The mixer's wall clocks only confirm the estimate. The coordinator adds the delay, and only if it has compared its wall clock with its monotonic one since the room's origins were read, and has seen no step.

| Option | Why it is not built |
|---|---|
| Never correct the delay | Every such room would wait for it, which is 2.5 round trips on a new TLS connection |
| Correct only up to 250 ms | Smaller steps would still skip a part of the song, and slower requests would lose their correction |

**Cost.** After a restart of the coordinator or a step of its clock, the song waits for the request's delay. It never skips.

**Tests.** `RecoveredClockTest.StepOfAllWallClocksDoesNotMoveAMembersClock` and `RequestDelayTest`. The latter has taken over the assertion that a delay of 1 s is corrected.
