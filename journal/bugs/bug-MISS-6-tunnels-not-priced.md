# MISS-6: admission ignored the cost of TLS tunnels (partly fixed)

**Found by.** An independent tester, overload.

**Symptom.** A one-core mixer admitted 487 singers who all used tunnels. Lag p99 was 395 to 691 ms, and 4.5 to 9.9% was concealed.

**Cause.** The tunnel thread takes about 37 us per singer and tick, more than a seat's price, and nothing counted that.

**Fix.** Every 200 ms the mixer counts the datagrams that tunnels have carried to members, and deducts 40 us for each per tick from its
capacity. It admits no room once the one tunnel thread is as loaded as a full mix thread. Open connections are not counted, because anyone can open them.

**Cost.** One atomic increment per tunnelled datagram. A mixer with tunnelled members admits fewer rooms.

**Tests.** `TunnelAdmissionTest.TunnelsReduceTheCapacityWhileTheyCarryMixes`. `tests/repro/overload/tunnels_overload_admitted_mixer.py`
was run once per build, on 4 shared CPUs where it needs 8 idle ones. It still failed:

| Build | Singers | Lag p99 | Concealed | Save p99 |
|---|---|---|---|---|
| Before | 532 | 663 ms | 33.5% | 34 s |
| After | 285, and 65 rooms refused | 166 ms | 4.0%, with a limit of 3% | 0.56 s |

**Remaining.** A room is admitted before its members connect, and they can move to tunnels at any time:
`TunnelAdmissionTest.ExpectedFailureMiss6AdmittedMembersMoveToTunnels`. Only pricing every seat for a tunnel would cover that, at 60% of the capacity.
