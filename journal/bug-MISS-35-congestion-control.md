# MISS-35, congestion control: concealment on slow, lossy links

This covers one cause of MISS-35. All figures are simulated.

## Found by

The developers, in simulation. It showed again when a change to the stores shifted the simulator's draws.

## How it showed

`BottleneckTest.RepeatsDoNotFloodALossyLink` (1% loss, limit 5% concealed) passed at its own seed only by chance. Over seeds 1 to 40
at f00763d it failed 25 of 160 runs, all at 130 or 200 kbit/s, with up to 16% concealed.

## Causes and fixes

| Cause | Fix | Failed runs of 160 afterwards |
|---|---|---|
| Two lost packets raise an alarm, whose packets queue and delay the next acknowledgement, which raises the next alarm. Standbys acknowledge once a second, so the link also seemed to deliver half of what it did, and the bitrate fell | One delayed packet after such a burst stops repeats and lengthens the alarm timeout. Bytes to standbys count with the primary's acknowledgement. A link that carries one copy drains at the full bitrate | 13 |
| An unused rate limit grew to 212 kbit/s on a link of 130, and three backoffs in a row each let repeats build a queue | Under a limit, 25 ms of queue pause repeats for 10 s | 6 |
| Each false alarm still cost about 15 frames | For 30 s after an alarm has built a queue, alarms wait one more tick and carry no repeats | 2 |
| The base delay rose by 2 ms a second while a queue stood, so the controller accepted more delay than the mixer | Under a limit it rises by 0.3 ms a second | 1 |
| After a long alarm, frames went on to all three mixers although the acknowledgement showed a queue | That duplication is skipped then | Not rerun |

## Cost

On a link where an alarm has built a queue in the last 30 s, a failover is detected 20 ms later.

## Tests

`ClientLinkTest.FalseAlarmsAndRepeatsBuildNoLastingQueueOnALossyLink` pools 12 seeds against the promised 3%.
`BottleneckTest.ALinkThatCarriesOneCopyKeepsTheFullBitrate` covers the bitrate.

## Still open

Of seeds 1 to 40, `At64KilobitsBothVoicesAreHeardAndTheOriginalsAreSaved` fails 4 (11 to 13% against 10%; 5 of 30 before, with up to
26%), and `TwoSingersShareABottleneckFairly` fails 1.
