# WRONG-366: a device that stopped after the song made the take incomplete

**Found by.** Independent tester, in the detection of [missed audio](../missed-audio.md)

**Symptom.** An app stopped its device when the backing track ended. The song lacked 2 frames, and the session ended with `data_loss`.

**Cause.** The second of an outage was measured over all ticks, including talk and pauses.

**Fix.** `MissedFrameFinder` declares a gap only once a single take lacks 50 frames in it.

**Cost.** None.

**Tests.** `CaptureLossTest.ADeviceThatStopsAfterTheSongLeavesTheStemComplete` and `ADeviceThatStartsLateAfterAPauseLeavesTheStemComplete`.
