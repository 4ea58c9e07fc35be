# MISS-91: a full mixer is late when loss begins

**Found by.** `worst-case.toml` with the standard profile, in 1 of 3 runs at 720 seats and 1 of 2 at 810 (measured; [every run](../seat-price.md#the-price-of-the-whole-path)).

**Symptom.** In the 10 s after all links start to lose 10%, one mixer sends 3.4 to 4.8% of its mixes late, the longest gap is 250 ms, and the host reports no steal time. The mixer then recovers.

**Cause.** Loss makes every client raise false alarms, and standbys answered and relayed each of their packets. That added a quarter to a full thread's work ([trace](../worst-case-overload.md)).

**Fix.** Clients raise fewer alarms for uplink loss, and a standby has a budget for new ones. The mixes were then in time in three runs, at 740 to 830 seats, and late in one at 17% steal time.

**Tests.** `AlarmBudgetTest`, `RelayTest.AShortBurstOfUplinkLossRaisesNoAlarm`. No test in CI shows the overload itself.

**Still open.** The slow commands that then set the limit are [traced and reduced](../command-bursts.md). From 770 seats, the worst case still has a late window in some runs, at the onset of loss or later.

## Late windows at the default limit

`benchmarks/profile_run.py` finds each period of over 8 ms between two sleeps of a mix thread, and tells from timer samples what its core did.

| Runs (measured) | Finding |
|---|---|
| Six at full size, with 0.06 to 2.2% steal time, not traced | The two that passed had the least steal time, and 2% fewer seats |
| Three of dc825b97 at full size, with 17 to 26% | The mix thread itself ran during 92 to 98% of the long periods, in the usual functions, at 26 to 31 us a seat against a price of 21.6. In nearly all others the core ran nothing. Another thread of the mixer ran in one of those listed |
| Twelve at 440 to 470 seats on a shared Xeon | Late windows came with a core that ran nothing for 10 to 30 ms, mostly while idle, or with the thread's ordinary work for 14 to 67 ms. One that failed had no long period; see below |

The samples showed no sign of a burst of one function, page faults or throttling. **One cause is the product's:** the seat limit ignored how slow the running thread is. A mixer now
[admits by the measured time of its seats](../seat-price.md#the-price-on-the-running-thread), which reduces that overload, and does not end it. The default limit is unchanged, because fewer seats do not shorten a host's stall.

**Cost.** A slow or oversold machine refuses rooms below the capacity that it advertised while idle. A mix thread reads the clock twice more per iteration.

**Tests.** `SeatCostAdmissionTest`, `SeatCostMeterTest`, `ThreadedMixThreadTest.BusyTimeIncludesAStallThatTakesNoCpuTime`.

**Not traced.** The single windows on a quiet host, because the traced runs met none. And one room that got no mix for 2.7 s and 1.4 s from the positions of two commands, while the machine's disk stalled.
That fits the [hold of a stalled control thread](bug-WRONG-229-stalled-primary-mixes-ended-segment.md). Slow commits alone did not repeat it, simulated or real.

No test reproduces what is left, so it is reported with the results of the runs, and has no row in the known issues.
