# WRONG-109: a browser's voice is verified, but off the beat

**Symptom.** Of 20 page loads on a PulseAudio loop and an overloaded machine, 16 were within 0.1 ms, 3 were marked as unverified, and one was verified but 11 ms off in its last second.

**Cause.** "Verified" meant that the browser had reported no underrun since a calibration. It reports them late or never.

**Fix.** A frame is unverified unless the client measured the latency before, during and after it, and lists it in its declaration. The browser's reports are only a hint to the singer.
The stem of a crashed tab, which has no declaration, was of the same kind: it carried no mark, and is now unverified. See [the design](../browser-beat.md).

**Tests.** `tests/browser/timing_test.js` changes the delay of a loop without any report, also just before the take ends. `EchoMonitorTest` does the same throughout a window.
