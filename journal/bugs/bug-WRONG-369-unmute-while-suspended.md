# WRONG-369: an unmute while the AudioContext was suspended hid the outage

**Found by.** Independent tester, in the detection of [missed audio](../missed-audio.md)

**Symptom.** A browser singer muted, suspended the context and unmuted. The stem lacked the next 5 s and was complete.

**Cause.** Only the worklet cleared the audio path's mute, and it did not run.

**Fix.** The worklet's mute lasts for one callback. Between callbacks, the Worker reports the app's current mute.

**Cost.** None.

**Tests.** `tests/browser/device_faults_test.js`.
