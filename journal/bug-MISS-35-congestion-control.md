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
| The next alarm came before any acknowledgement could show the first one's queue, and frames went on to all three mixers afterwards | On round trips under 100 ms, the alarm timeout is 50 ms longer until a packet from behind the burst is acknowledged. A queue ends the duplication | 0 |

The base delay also rose by 2 ms a second while a queue stood, so that the controller accepted more delay than the mixer. It now
stays while a queue stands.

## Failed attempts

- Going below one copy only if the link delivered less than one: of two singers behind 150 kbit/s, one kept 98, and the other
  did not save its backlog in 260 s.
- A base delay that rises slowly under any rate limit: it kept a 5 ms difference between two singers' first samples, and 3 of 40
  seeds shared the link unfairly.
- Repeats only to the first standby during an alarm: no effect, because those packets are padded to 400 bytes.

## Cost

A failover is detected 50 ms later within a round trip of a false alarm, and 20 ms later on a link where an alarm has built a queue in
the last 30 s.

## Tests

`ClientLinkTest.FalseAlarmsAndRepeatsBuildNoLastingQueueOnALossyLink` pools 12 seeds against the promised 3%.
`BottleneckTest.ALinkThatCarriesOneCopyKeepsTheFullBitrate` covers the bitrate.

## Still open

`At64KilobitsBothVoicesAreHeardAndTheOriginalsAreSaved` exceeds its 10% at 4 of seeds 1 to 40, with up to 20%. At f00763d it did so at 5 of
seeds 1 to 30, with up to 26%.
