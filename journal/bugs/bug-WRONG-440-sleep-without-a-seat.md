# WRONG-440: a device that slept without a seat declared missed frames

**Found by.** Independent tester, in the detection of [missed audio](../missed-audio.md)

**Symptom.** A phone slept between songs until its seat timed out, and woke 6 s into the next song. It declared 318 missed frames, and the take was incomplete.

**Cause.** The sleep stopped the monotonic clock. The rejoin replaced the timeline before a clock sample moved the room's tick, so the ticks of the sleep were stamped as the song's.

**Fix.** After a join with a new seat, no frame is due before the tick of the first mix.

**Cost.** None.

**Tests.** `CaptureLossTest.ASleepWithoutASeatMissesNoFrame`.
