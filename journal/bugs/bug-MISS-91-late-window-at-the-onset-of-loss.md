# MISS-91: a full mixer is late when loss begins

**Found by.** `worst-case.toml` with the standard profile, in 1 of 3 runs at 720 seats and 1 of 2 at 810 (measured; [every run](../seat-price.md#the-price-of-the-whole-path)).

**Symptom.** In the 10 s after all links start to lose 10%, one mixer sends 3.4 to 4.8% of its mixes late, the longest gap is 250 ms, and the host reports no steal time. The mixer then recovers.

**Cause.** Loss makes every client raise false alarms, and standbys answered and relayed each of their packets. That added a quarter to a full thread's work ([trace](../worst-case-overload.md)).

**Fix.** Clients raise fewer alarms for uplink loss, and a standby has a budget for new ones. The mixes were then in time in three runs, at 740 to 830 seats, and late in one at 17% steal time.

**Tests.** `AlarmBudgetTest`, `RelayTest.AShortBurstOfUplinkLossRaisesNoAlarm`. No test in CI shows the overload itself.

**Still open.** The slow commands that then set the limit are [traced and reduced](../command-bursts.md). From 770 seats, the worst case still has a late window in some runs, at the onset of loss or later.

No test reproduces what is left, so it is reported with the results of the runs, and has no row in the known issues.
