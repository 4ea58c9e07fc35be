# MISS-73: a full queue was taken for a longer route

**Found by.** An independent tester, live audio.

**Symptom.** An uplink slowed to 88 kbit/s behind a queue of 100 ms. Five of 12 singers never lowered their bitrate, and sent 195 kbit/s or more into it.

**Cause.** One copy overflows such a link too little to lose a packet in every interval, and a full queue's delay is constant. The controller made that delay its base.
Repeats then kept the queue full, and loss without delay was never examined.

**Fix.** After a longer route has been accepted, loss in every interval for 2 s causes one backoff. That drains the queue, and the base delay falls.

Simulated means of 8 seeds per bottleneck, and of 10 per lossy route:

| Link after the change | Concealed before | After |
|---|---|---|
| 88 kbit/s, 100 ms queue | 17.7% | 0.7% |
| 92 kbit/s, 150 ms queue | 25.7% | 0.3% |
| 88 kbit/s, 70 ms queue | 7.1% | 4.6% |
| 70 kbit/s, 70 ms queue | 31.7% | 31.7% |
| 60 ms longer, 10% random loss | 3.1% | 3.1% |
| The same with 20% | 10.8% | 10.8% |
| The same with 30% | 24.1% | 27.1% |

**Cost.** The last row. On the last two, 11% and 66% more mixes had a reduced bitrate. Loss in bursts changed nothing.
At 70 kbit/s behind 70 ms, after a lossy link and with a longer route, the uplink sent 115 kbit/s instead of 91, at the same concealment.

**Failed attempt.** A backoff after every such 2 s reduced seven times as many mixes at 30% of random loss.

**Tests.** `ClientLinkTest.AFullQueueThatWasTakenForALongerRouteLowersTheBitrate`, `CongestionControllerTest.LastingLossOnALongerRouteCausesOneBackoff`,
`tests/repro/history/full_queue_taken_for_longer_route.py`.

**Still open.** A queue of two or three packets can add under 40 ms, so its overflow is taken for random loss.
`CongestionControllerTest.TheOverflowOfAQueueBelow40MsShouldLimitTheRate` is the expected failure.
