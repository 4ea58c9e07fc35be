# MISS-25: jitter doubled the uplink rate

**Found by.** Independent tester, clients

**Symptom.** With 40 ms of delay, 15 ms of jitter and 3% of loss, the uplink took 308 to 328 kbit/s, and over 200 with
the data saver.

**Cause.** Acknowledgements were often over 50 ms apart. Each such gap raised an alarm, which sends frames to both
standbys, and each late mix started early duplication.

**Fix.** After three short false alarms, each further one adds 5 ms to the timeout, and at first early duplication stopped (see the last section). The
margin falls by 5 ms in 10 s. It is at most 70 ms, and at most 180 ms less the round trip, so that a failover's gap
stays within that of the longest supported round trip. The script then measured 164 and 102 kbit/s (one run).

**Cost.** On such a link a failover is detected later by that margin. One subtraction and division per acknowledgement.

**Tests.** `ClientLinkTest.JitterKeepsTheUplinkWithinItsRates`, `tests/repro/client/bitrate_on_jittery_link.py`.

**Rejected and remaining.** The first version also kept the margin on a congested link. At 64 kbit/s the mean
concealment of 16 seeds rose from 4.7% to 9.1%; with a reset on congestion it is 5.7% (simulated). Partly fixed: at a
round trip of 170 ms with 15 ms of jitter the gap limit leaves no margin, and the uplink takes about 190 and 128 kbit/s.
With 25 ms of jitter and 5% of loss the data saver takes about 121 (simulated, first version).

**Failed attempt (42b924a1, undone).** While false alarms were frequent, the client omitted as many repeats as kept it at 172 kbit/s. That link went from 187 to 170 kbit/s (simulated).
Omitting only the standbys' repeats left 187, and one frame per alarm 185. Concealment seemed to be 0.4% either way, but that figure was the other singer's, whose uplink was clean.
An independent tester measured real processes: at 10% of loss, 6.3 and 7.0% of the frames were missing from the mix, against 2.1 and 1.9% before. That is worse than 7% of extra traffic.
After the undo it is 2.3 and 2.5%. Tests: `ClientLinkTest.RepeatsRepairLossWithJitterAndALongRoundTrip`, `tests/repro/client/omitted_repeats_raise_concealment.py`.

**Still open.** That link takes 187 kbit/s, or 130 with the data saver. Later alarms would exceed the limit on a failover's gap.
`ClientLinkTest.ExpectedFailureMiss25UplinkRateWithJitterAndALongRoundTrip` and `ExpectedFailureMiss25DataSaverWithJitterAndALongRoundTrip` are the expected failures.

That test first judged one seed. Over 64 seeds (simulated), commit 3f11dee7 conceals 3.00% with a standard deviation of 0.41, and 33 seeds exceed the limit of 3%, so it passed by chance.
It now judges the mean of 8 seeds, whose standard error is 0.15. At commit 5141624c the mean of 64 is 2.55%, and the eight means of 8 are 2.43 to 2.75%.

## The fix lengthened the longest failover gap

On `reference`, the longest gap rose from 105-120 ms at f00763d to 160-180 ms at 3f11dee7 (measured). The cause is this fix (e6a982a0).
False alarms are frequent enough on an ordinary mobile link to stop early duplication there, and that link has the longest gaps.

Simulated, one run each: the links and rooms of `reference` on 3 mixers of 200 seats, for 34 s, with about 420 gaps. The rates are the mobile link's uplink.

| Option | Gap p99, ms | Longest, ms | Mean and highest rate, kbit/s |
|---|---|---|---|
| Margin, and no early duplication after false alarms | 140 | 145 | 152, 166 |
| The same without the delays for an alarm's own queue (bd0920cb, cf63203d) | 140 | 140 | Not measured |
| No margin, as at f00763d | 100 | 100 | 168, 188 |
| Margin, and early duplication when a mix is 12 ms late | 100 | 105 | 157, 174 |
| The same at 12 ms plus half the margin | 120 | 120 | 154, 168 |
| **The same at 12 ms plus the margin (kept)** | 105 | 120 | 152, 168 |

A constant 12 ms leaves no slack below the promised 175 kbit/s, and would duplicate more on links with more jitter. With the margin added, jitter rarely starts a duplication,
and a dead primary still does before the alarm. In `ClientLinkTest.FalseAlarmsAddLittleToTheGapOfAFailover`, the mean of six rooms' longest gaps fell from 130 to 103 ms.

**Wrong guess.** That the 20 and 50 ms for an alarm's own queue were the cause. They applied after 1.6% of the acknowledgements, and a margin after 30%.
