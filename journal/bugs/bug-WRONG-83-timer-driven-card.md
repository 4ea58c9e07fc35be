# WRONG-83: a wrong rate was not reported if a timer delivered the callbacks

**Found by.** Independent tester, privacy

**Symptom.** A card was 3,000 ppm fast, and a timer of 10 ms delivered its blocks. In 60 s it raised no error, and its track moved by 91 ms.

**Cause.** The drift comes in steps of one block, which the monitor omitted as stalls.

**Failed attempts.** Both are undone, because a false error on an exact card is worse than a missing one. Independent testers found the regressions.

1. 0b6d5111 summed what the device gained beyond 700 ppm, and reported it above 30 ms and three of the largest steps. In simulation that took 14 s at 5,000 ppm, 26 s at 3,000 and 174 s at 1,000.
   Of 2,200 simulated devices within the limit, 58 raised a false error in 10 minutes, against 57 before, and 61 with a margin of two steps. But a gradual catch-up after a stall counted as a gain
   (`SampleRateMonitorTest.IgnoresAGradualCatchUpAfterAStall`, `tests/repro/client/catch_up_reported_as_wrong_rate.py`).
2. 07bb4587 kept a stall's deficit in the sum for 15 s. But a backlog at the first callback leaves no deficit, so its catch-up was still reported
   (`IgnoresABacklogAtTheFirstCallback`, `tests/repro/client/initial_backlog_reported_as_wrong_rate.py`).

Requiring gains in both halves of the period was not tried: a backlog that drains more slowly would meet that condition too.

**Still open.** Neither a fast nor a slow card is reported. A slow one skips an expiry of the timer now and then, and an exact card that misses those callbacks makes the same calls at the same times.
The expected failures are `SampleRateMonitorTest.ExpectedFailureWrong83FastDeviceWhoseCallbacksFollowATimer`, `ShouldReportAFastTimerDrivenDeviceInTime` and
`TakesASlowTimerDrivenDeviceForOneThatMissesCallbacks`. `tests/repro/client/timer_driven_card_not_reported.py` shows it on real processes.

## Outcome

The cause cannot be known from the calls: a slow card makes those of an exact one that misses callbacks, and a fast one those of a backlog that drains. So no error is raised, and
`cuckoo_get_device_status` reports the fact instead: `slip_ms`, the duration of all samples minus the elapsed time. The three expected failures are replaced by
`SampleRateMonitorTest.SlipOfATimerDrivenDeviceIsExactToOneBlock`, which covers -5,000 to 5,000 ppm.

## Fix

The drift itself needed no knowledge of its cause. The track already skipped when a device had dropped samples, but paused only at an error of 100 ms. It now pauses once samples have come 15 ms early,
so at 3,000 ppm it stays within 25 ms of the room clock (simulated). The frames around each jump are [unverified](bug-WRONG-231-audio-of-a-neighbouring-position.md).

A fast card is reported when the slip sets a new maximum, by more than 700 ppm, in each of three periods of 10 s. A catch-up after a stall sets no maximum, and a backlog at the first callback would have to drain for over 20 s.
Both regressions of the attempts above keep their tests. A slow card still raises no error, because it makes the calls of one that misses callbacks; its track stays on the beat, and its frames are marked.

**Cost.** A pause of 15 to 25 ms in the backing track, about every 10 s at 3,000 ppm.

**Tests.** `CaptureLossTest.AFastTimerDrivenDeviceStaysOnTheRoomClockAndIsReported`, `SampleRateMonitorTest.ReportsAFastTimerDrivenDevice`.
