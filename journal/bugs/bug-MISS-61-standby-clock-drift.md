# MISS-61: a failover to a standby whose room clock has drifted

## Found by

A developer, in simulated seed 31000243 with `--store-outages`.

## How it showed

One listener had a gap of 305 ms at 992 s, against a promise of 300. After other changes that seed passes.

## Cause

A standby follows the room clock only through the primary's beacons. The primary had been cut from the other mixers since 17 s, and kept the
room until a store returned. Simulated clocks are up to 30 ppm off, and the new primary mixed each tick 40 to 60 ms later than the old one. The
listener concealed those mixes as late until it had stepped its clock estimate and measured its playout delay again.

One room on links of 32 ms, whose mixers are cut from each other before its primary is killed:

| Length of the cut | Longest gap, by seed |
|---|---|
| 10 s | 100, 100 ms |
| 1,495 s | 100, 210, 100, 210 ms |
| 4,995 s | 380, 490, 260, 180 ms |
| 4,995 s, at f00763d | 400, 490 ms |

It was not shown on real processes, which share one clock on one machine. NTP, which the deployment guide asks for, also corrects the rate
of the monotonic clock, so it should prevent the drift.

## Fix

A standby that has had no beacon for 20 s asks the primary for the room time every 10 to 20 s, directly and through two coordinators. It ignores an answer that
took over 10 ms through a coordinator, which bounds the error.

## Cost

One new request between mixers, only during such a cut. A primary of an earlier release does not answer it, and neither does one that no coordinator reaches.

## Rejected

- A standby could follow the room time that members report. One member could then move the clock for all, and with it a take's positions.
- It could follow the wall clock. That drifts with the monotonic clock, and can also step.

## Test

`SlowClockDriftTest.FailoverToAStandbyThatHasLongHadNoBeacons` runs the cut of 4,995 s with 12 seeds.
`SingingRoom.ExpectedFailureMiss61NoCoordinatorReachesThePrimary` shows the drift that remains.
