# MISS-297: a stall of all mixers costs several times its length

**Found by.** A tester who ran full clusters on a busy host.

**Symptom.** A stall of 150 ms gave a gap of 331 ms. Without a fault, one cluster had 804 false takeovers, gaps of 6 s, commands of 9 s and late announcements.

**Cause.** After a stall, every standby answered and relayed the alarms in its backlog, and backed up primaries that were running again, while it mixed ticks that nobody could play.
That overloaded all of them. A mix thread whose time the host took also left none to its control thread.

**Fix and cost.** [shared-stalls.md](../shared-stalls.md) has the rules, the measurements and the wrong guesses.

**Tests.** `SharedStallTest`, `SlowFullMixersTest`, and the cases of `StandbyPolicyTest` and `PeerTableTest` on stalls.

**What remains.** A mixer with less CPU time than its rooms need conceals a share of every room's audio ([MISS-37](bug-MISS-37-slow-mixers.md)). The crash on a busy host, with its gap of 340 ms, was not repeated.

## Refusals with free seats

On a host that took 12% of the time, rooms were refused with 60% of the seats taken. At the peak, an idle mixer called its control thread overloaded. Neither run logged more, so both causes are from reading.

| Cause | Fix | Test |
|---|---|---|
| Once stalls took a tenth of a mix thread's time, its mixer admitted only a quarter of its seats | The share falls gradually, and reaches a quarter when stalls take a fifth | `ControlLoadAdmissionTest.StallsOfTheHostCostSeatsGradually` |
| `ControlLoad` averaged its timer's delay, so three stalls in a second counted as saturation. A guest also counts stolen time as its own CPU time | Eight of the last ten samples must be busy. Commands that wait throughout a sample count too | `ControlLoadTest.StallsOfTheHostAreNoSaturationIfTheThreadCatchesUp` |

**A failed attempt.** A capacity in plain proportion to the remaining time admitted 75% of the seats on hosts that took a quarter. `SlowStolenCpuTest.AdmissionClosesBeforeTheAdmittedRoomsFailLag` then had a lag of 170.2 ms.
So a host whose stalls take over 11% of the time still refuses rooms below 90% of the seats.
