# CHECK-12: `mix_complete`, `all_saved` and `seek_position` fail on starved mixers

**Found by.** Capacity runs on real processes (measured, one run each), whose output was not kept.

| Run | Violations |
|---|---|
| Two runs with writer threads on a shared machine, one at 35% steal time, while mixers refused rooms | 2 and 4 of `mix_complete`: one frame that reached the mixer 3.5 ms before its deadline, by the harness's estimate |
| 4697f9e3, `worst-case.toml` at 700 seats, and at 900 with AF_XDP; calibrated limits were about 530 and 700 | 10,230 and 238 of `mix_complete`; `all_saved` with sockets |
| 4697f9e3, `reference.toml` at 830 seats | 485 of `mix_complete`, `all_saved`, and 3,014 of `seek_position`, with commands that arrived 4.6 s after they took effect |

**Repeated** with `reference.toml` at dea5c342 on an Intel Xeon, with the histories kept (measured, one run each).

| Mixers, seat limit | The killed mixer | Frames saved | `mix_complete` | `seek_position` |
|---|---|---|---|---|
| 3, 1,300 | Stays down | All 6,820,843 | Passed | Passed |
| 2, 2,400 | Stays down | 2.6 of 23.7 million | Passed, 69 million cases | Passed |
| 2, 2,200 | Returns after 20 s | All 6,602,170, read back with their hashes; p50 22 s | 22 violations | Passed |

**`all_saved`: late, not lost.** A saturated mix thread takes 90% of its core, which leaves the writer and the control thread about 5% each. The mixer then
acknowledges almost nothing and times out on commands, so the clients keep their frames. In the second run the overload never ended, because the stops could not be served either.
In the third, every frame was saved once half of the rooms had moved. The second run's disks were not read.

**`mix_complete`: [MISS-80](bug-MISS-80-paused-standby-has-late-clock.md).** The eight reported examples are in two rooms. In the one examined, they were in a backup mix of a standby that was new to the room.
The starved primary's first sync had left its clock 2.36 s late: it sent tick 2466 when the room was at 2584. Until the first beacon it dropped frames as too early, so its next mix
concealed them. The primary's mix of that tick had them all.

**Wrong guesses.** That the harness misjudged arrival times, or that a socket dropped packets. The probe on that core saw 48 ms of stalls in the whole run.

**`seek_position` did not recur.** By reading the code, a successor must keep a position to which it consented, and announces it only when its claim commits.
A starved control thread makes that late, which members see as `CUCKOO_EVENT_LATE_COMMAND`. That explanation was not tested, and the run below has another.

## Reproduced, with every violation classified

Measured once, at d9124fa9 on 12 busy cores: `reference.toml` with 2 mixers, a seat limit of 3,000, 420 rooms that arrive within 2 s, and the busiest mixer killed from 20 to 28 s (seed 440202).
All 3,772,341 frames were saved and read back. `exactly_once` (6,037,926 cases), `monotonic` and `alignment` (44,205) passed. The coordinators placed a room again 362 times, because its starved mixer did not answer.

| Violations | Rooms | What they are |
|---|---|---|
| 6 of `seek_position`: announced 1.9 to 17 s late | 4, all placed again | The starved primary committed the command and never announced it. Its successor must keep the position. This is the documented case of a room that loses all its mixers between a commit and its announcement |
| 6,608 of `seek_position`: a mix of the old segment | Those 4, and 3 others that were placed again | The former primary mixed on. In the 4, members had not been told either. In the other 3, it did so for about 0.1 s after a stop. No member captured or played a wrong stamp, and no two were told different positions |
| 4 of `seek_position`: announced 0.3 to 0.5 s late | 2, both placed again | False. The one examined came 562 ms ahead. The room's clock stepped forward 40 s later ([MISS-135](bug-MISS-135-clock-steps-at-a-recovery.md)), and the checker's map of room time limits drift across that step |
| 14,158 of `mix_complete` | The two with the most were placed again | Their clocks had stepped back by 0.46 and 0.57 s, so frames probably arrived too early, as above. Not examined further |
| 145,989 of `all_saved` | | A first revision lacked a connected member's frames. A later revision had each |

**Wrong guesses** about the step forward: a step of the host's wall clock, and a preemption between two readings of the clock.

No test reproduces an overload, so it is reported with the results of the runs, and has no row in the known issues.

The mixes of the old segment have since been reproduced in the simulator, as [WRONG-229](bug-WRONG-229-stalled-primary-mixes-ended-segment.md).
