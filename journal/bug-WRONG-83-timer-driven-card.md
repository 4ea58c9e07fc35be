# WRONG-83: a wrong rate was not reported if a timer delivered the callbacks (partly fixed)

**Found by.** Independent tester, privacy

**Symptom.** A card was 3,000 ppm fast, and a timer of 10 ms delivered its blocks. In 60 s it raised no error, and its track moved by 91 ms.

**Cause.** The drift comes in steps of one block, which the monitor omitted as stalls.

**Fix.** The monitor also sums what the device gains beyond 700 ppm, and reports it once that exceeds 30 ms and three of the largest steps.
In simulation that takes 14 s at 5,000 ppm, 26 s at 3,000 and 174 s at 1,000, which steering still follows.

**Cost.** A few operations a second in the audio callback. Of 2,200 simulated devices within the limit, many with extreme jitter, 58 raise a false
error in 10 minutes, against 57 before. With a margin of two steps there were 61.

**Tests.** `SampleRateMonitorTest.ReportsAFastDeviceWhoseCallbacksFollowATimer`, `tests/repro/client/timer_driven_card_not_reported.py`.

**Still open.** A slow card behind a timer skips an expiry now and then. An exact card that misses those callbacks makes the same calls at the same times,
so reporting one means a false error for the other. That is a trade-off, not a promise. `SampleRateMonitorTest.TakesASlowTimerDrivenDeviceForOneThatMissesCallbacks` is the expected failure.
`ShouldReportAFastTimerDrivenDeviceInTime` is the one for the late report of a fast card.

**Regression.** An independent tester found that a gradual catch-up after a stall counted as a gain. The sum now keeps a stall's deficit for 15 s
(`SampleRateMonitorTest.IgnoresAGradualCatchUpAfterAStall`, `catch_up_reported_as_wrong_rate.py`).
