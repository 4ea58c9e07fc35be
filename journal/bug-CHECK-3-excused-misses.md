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

**Cost.** Fourteen more simulated runs in CI.

**What remains.** The looser limits of single seeds, the exemptions without a quorum or a coordinator, and those of
`timeliness` and `alignment` have no strict form.
