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

## Concealment at 64 kbit/s

`At64KilobitsBothVoicesAreHeardAndTheOriginalsAreSaved` exceeded its 10% at 13 of seeds 1 to 100. At f00763d it did so at 5 of seeds 1 to 30.

**Cause.** Under a limit, the controller backed off at about 25 ms of queue, but the mixer does not wait for queued frames. In the trace of seed 1, the
limit reached the link's rate and the queue then stood at 20 to 24 ms for 0.7 s. Every frame was concealed meanwhile, once in each cycle of 5 s.

**Fix.** The threshold is 3 ms plus the time for 80 bytes, in place of 160. The table covers seeds 1 to 60, and the last column 12 seeds of two singers behind 150 and 260 kbit/s.

| Threshold, besides twice the jitter | Hold ends with the queue | Mean concealed, % | Seeds above 5% | Seeds above 10% | Mean distance from an equal share |
|---|---|---|---|---|---|
| 3 ms and 160 bytes | Yes | 5.2 | 27 | 7 | 0.007 |
| 3 ms and 120 bytes | Yes | 3.4 | 16 | 0 | 0.010 |
| 120 bytes | Yes | 2.4 | 7 | 0 | 0.005 |
| 3 ms and 80 bytes | Yes | 1.8 | 1 | 0 | 0.011 |
| **3 ms and 80 bytes (kept)** | No | 1.9 | 1, with 5.8% | 0 | 0.011 |
| 80 bytes | Yes | 1.0 | 0 | 0 | 0.010 |

Without the 3 ms, the threshold of a fast link would be under 3 ms. That was not measured, so the constant stays.

**Wrong guess.** That the hold after a backoff was the cause. It lasts for the round trip of the full queue, 3 s, and lets a second queue grow. That one
drained before the measured period, and ending the hold with the first queue gained only 0.15 percentage points.
