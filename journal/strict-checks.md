# Checks as strict as the promises

## Problem

The checker and the audit had gained exemptions one failing run at a time. The worst: any fault near a room's three mixers
switched the gap limit off, so a workload that demanded a 20 ms failover passed. An invalid run hid lost frames, and the audit
excused any miss near a stall of any core.

## What was done

Each exemption was removed, and the simulated scenarios, the regressions and seeds 1 to 250 were run again. The guess was that
dozens would fail. Most removals failed nothing: jitter and mid-gap losses in `failover_gap`, faulted mixers in `mix_complete`,
false takeovers in `timeliness`, the 60 s of `admission`, and the seeds' limits of 100% concealment and 1,000 ms of lag.

| Removal | Failed | Options | Choice |
|---|---|---|---|
| Rooms that lose all mixers have no gap limit | 3 scenarios, with gaps of 340, 6,625 and 8,095 ms | Raise `max_gap_ms` for the run; or for those rooms only | Those rooms only. A limit of 8 s for the whole run would have freed the rooms that lose one mixer |
| `admission` has no time limit without an etcd leader | 2 regressions and 1 seed, at 1.5 to 5 s. Every coordinator was dead or frozen | A 1 s timeout in the client; subtract the outage; skip those requests | Skip them. A client timeout makes the check pass for any server. Subtracting failed at 1.8 s, because a request to a dead host is lost, not delayed |
| A slow etcd disk allows 2 s, and the seed runner more | `etcd-commit-timeouts`, at 5.2 s | | The workload states `max_slow_etcd_command_ms` |
| Seeds allow any concealment | Client outages conceal up to a third of a 20 s run | Derive a limit from the script; leave the outages out | Leave them out and keep 3%. A derived limit would be about 47% for one outage of 8 s |

The exact check of `is_complete` found two bugs. A take stayed incomplete if it began while a killed app still held its seat,
or if it stopped in the same commit as a relaunched app's join.

A mixer planted to send every mix 6 ms late passed `timeliness`, because the checker took its clock from those same packets. A real
`slow_cpu` fault showed it first, as 7 false `mix_complete` violations: the clock samples were 7 ms late for 2.7 s. Now the clock may
drift by only 200 ppm, and a long round trip on one machine counts as the mixer's delay.

## Host stalls

The audit's probe was a Python process on every core. Now one probe thread per mix thread records into the history, and both
checkers judge it with their own code. A 1 ms period would resolve stalls better, but a wake-up can cost a virtual machine 45 us, or
4.5% of the mixer's core (extrapolated). With 2 ms, up to 2 ms of each stall goes unseen, which errs towards failing.

## Cost

Markers in one room raise a simulated `mixer-kill` from 4.9 to 8.7 s (measured once), because every room then runs the codec. That room is
seldom on the mixer that fails, so two small scenarios run with markers in every room.
