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

**Stretched output.** `alignment` skipped each frame of speaker output within two frames of a stretch, or after a concealed one. The checker now judges every marker, and the audit does too.
The probe takes each frame's stretch from the client's report, joins the frame's start and end again, drops repeated periods, and measures the resampling rate without the stretch. A false report moves the marker, and so is caught.
Simulated, on the same two histories with jitter, stalls and 4% loss:

| Markers found | Before | Now |
|---|---|---|
| In a lengthened frame | 643 of 652 | All |
| In a shortened frame | 238 of 845 | About 740 |
| After a concealed frame, without a stretch | All 1,327, not judged | All, judged |

Shortening can remove all but 7.5 ms of a frame, which is too little for a marker of 16 carriers. So a marker may be absent from that one frame. It cannot be two in a row, because a client shortens at most every fifth.
`StretchedOutput` plants a backing track that is not stretched with the voices, and a voice that is 17 ms late in lengthened and in shortened frames. `MutatedHistory.MisalignedOutputNextToAModifiedFrame` was an expected failure.
The history's format is now version 9, because a marker's offset no longer includes the stretch.

**What remains.** A weak marker can pass for one frame. With taps, `timeliness` cannot see a constant delay of the mixer:
`MutatedHistory.ConstantDelayOfATappedMixer` plants one of 6 ms. The
regression for seed 31000243 still shortens its store outages. The full seed had a gap of 305 ms at 992 s, which is
[MISS-61](bug-MISS-61-standby-clock-drift.md).
