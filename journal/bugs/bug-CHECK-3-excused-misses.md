# CHECK-3: tests that excuse a miss (partly fixed)

**Found by.** A review of the tests and workloads against the promises.

**Cause.** Limits were raised, or a figure was discarded, after a scenario had failed.

**Fix.** `harness/random_faults/promised_limits_test.cpp` judges those scenarios at the promised values too. An expected
failure names its bug, and fails once the limit is met.

| Excuse | Now |
|---|---|
| `SlowRecoveryTest` discarded the command latency | It is judged, and passes |
| A gap of 3 s behind a datagram size limit | 300 ms, which passes |
| A gap of 500 ms in `room-mixers-cut-off` | Passes at 300 ms |
| Gaps and concealment in `room-loses-all-mixers` and `power-loss` | Expected failure, MISS-10 |
| No mix is due before a rejoin | Expected failure, MISS-9 |
| `max_slow_etcd_command_ms` in `etcd-commit-timeouts` | Expected failure, MISS-36 |
| Over 3% concealed on lossy, stalled or offline clients | Passes at 3% without what the scripted links lose |
| A lag of 600 ms in `client-device-changes` | Passes at 250 ms plus the scripted device latency |
| `timeliness` judges the earlier of two copies | The later copy passes too, in a false takeover |
| `timeliness` leaves out mixes under `steal_cpu` | Expected failure, MISS-37: 16% are late |
| No answer was due to a member who was offline in its first and last 2 s | The checker requires one after any 2 s online; `MutatedHistory.NoAnswerBetweenTwoOutages` |
| Few markers were on the mixer that fails | `alignment` passes in four more scenarios with markers in every room |
| A single seed has looser limits for `survivors` and `store_isolation` | Expected failure, MISS-35: 7 of seeds 1 to 100 exceed the promised ones |

No time limit applies to a take without a quorum, or to admission without a coordinator. The promises say the same.

**Cost.** About 35 more simulated runs in CI.

**What remains.** `alignment` cannot locate a marker in speaker output next to a time stretch or after a concealed
frame, and a weak marker can pass for one frame. With taps, `timeliness` cannot see a constant delay of the mixer.
`MutatedHistory.ExpectedFailureCheck3...` plant an offset of 25 ms and a delay of 6 ms there, and show that the checker catches both elsewhere. The
regression for seed 31000243 still shortens its store outages. The full seed had a gap of 305 ms at 992 s, which is
[MISS-61](bug-MISS-61-standby-clock-drift.md).
