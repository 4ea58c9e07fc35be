# MISS-26: a sound card that was not followed raised no error

**Found by.** Independent testers, clients and known bugs

**Symptom.** A card that was 1,000 ppm slow raised no error with blocks of 4,096 samples and 5 ms of jitter. At 650 ppm
the track drifted by 36 ms in 240 s, silently.

**Cause.** One noisy second restarted the monitor's run of ten. Steering ended at 500 ppm, but the error began at 700.

**Fix.** The monitor judges the mean of the last ten seconds, without outliers, against 700 ppm plus twice its measured
error. Steering reaches 1,500 ppm, so every card that raises no error is followed.

**Cost.** A correction can change the pitch by 2.6 cents, up from 0.9.

**Tests.** `SampleRateMonitorTest.JudgesADeviceWithLargeBlocksAndJitter`,
`DeviceTest.ACardJustWithinTheErrorLimitIsFollowed`, `tests/repro/client/device_error_with_large_blocks.py`,
`tests/repro/known/unfollowed_card_raises_no_error.py`.

**Rejected and remaining.** A range of 900 ppm passed in the simulator, and failed the second script in 3 of 3 runs at
+650 ppm. In the traced run the card was followed until the track jumped ahead by 17 ms, probably at a stall of the
host. With 250 ppm to spare, removing that takes over a minute.

At 1,500 ppm that script passed 2 of 3 runs. The failure, 70 ms per 240 s at -650 ppm, came while simulator tests shared its
CPUs. It matches the rate at which the lead changes, but was not traced.
