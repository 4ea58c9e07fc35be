# MISS-26: a sound card that was not followed raised no error

**Found by.** Independent testers, clients and known bugs

**Symptom.** A card that was 1,000 ppm slow raised no error with blocks of 4,096 samples and 5 ms of jitter. At 650 ppm
the track drifted by 36 ms in 240 s, silently.

**Cause.** One noisy second restarted the monitor's run of ten. Steering ended at 500 ppm, but the error began at 700.

**Fix.** The monitor judges the mean of the last ten seconds, without outliers, against 700 ppm plus twice its measured
error. Steering reaches 900 ppm, so every card that raises no error is followed, with 200 ppm left for the system clock.

**Cost.** A correction can change the pitch by 1.6 cents, up from 0.9.

**Tests.** `SampleRateMonitorTest.JudgesADeviceWithLargeBlocksAndJitter`,
`DeviceTest.ACardJustWithinTheErrorLimitIsFollowed`, `tests/repro/client/device_error_with_large_blocks.py`,
`tests/repro/known/unfollowed_card_raises_no_error.py`.
