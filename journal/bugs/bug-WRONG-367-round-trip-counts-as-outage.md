# WRONG-367: a dropout of 750 ms was data loss on a Bluetooth route

**Found by.** Independent tester, in the detection of [missed audio](../missed-audio.md)

**Symptom.** With 150 ms of latency each way, a dropout of 750 ms made the take incomplete.

**Cause.** The round trip of frames that the client discards after a dropout counted as time without input.

**Fix.** The audio thread queues an entry without a payload for each frame that it discards although the device had input. That entry ends a gap as a frame does.

**Cost.** Those entries, a muted singer's too, take slots of the 20 s queue.

**Tests.** `CaptureLossTest.TheRoundTripDoesNotCountTowardsAnOutage`.
