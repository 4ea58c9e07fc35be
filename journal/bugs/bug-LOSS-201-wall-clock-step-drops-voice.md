# LOSS-201: a step of a browser's wall clock dropped the voice

**Found by.** Independent tester, clients

**Symptom.** A forward step of 5 s left a hole of 256 frames in a complete take.

**Cause.** A worklet's only clock is `Date.now()`. It added an offset that the session's Worker published, and a callback between the step and the next offset lay in the future.

**Fix.** The worklet reads no clock. `ObservedClock` gives it the duration of its samples plus an offset, which the Worker derives from the sample count and `performance.now()`. Native clients already use only the monotonic clock.

| Option | Result |
|---|---|
| Accept `Date.now()` only near the Worker's last reading | Steps below the Worker's poll interval of 50 ms would still pass (not built) |
| A Worker that publishes the time every millisecond | Its stalls would make callbacks look early, which the filter of callback times trusts (not built) |
| The Worker reads the sample count, then its clock (chosen) | A reading can only be late, as a callback can, so `CallbackClock` filters it. A stalled Worker moves nothing |

**Cost.** The worklet wakes the Worker 54 more times a second. The offset follows a dropout up to 19 ms later.

**Tests.** "a step of the wall clock leaves no hole" in `tests/browser/device_faults_test.js`; `ObservedClockTest`.
