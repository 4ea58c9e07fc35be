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

## Four checks that had become looser than at 3f11dee7

A review of the differences found them. All figures are simulated. Seeds 97000001 to 97000300 passed before and after.

| Check | Looser in | Options | Choice |
|---|---|---|---|
| `alignment` | A marker that was missing or weak behind a scripted bottleneck was not judged | Judge by the harmonics, which [failed](bugs/bug-WRONG-42-unstated-delay-and-passes.md); make such a run invalid; restore | Restored. The promise forbids ignoring a marker that fails to decode, and lists what makes a run invalid. Correct runs behind a bottleneck fail again, which is [CHECK-11](bugs/bug-CHECK-11-checker-gaps.md). No committed workload has one |
| `concealment` | A frame at a standby excused the primary's mix | Restore; observe the relay; require that it was possible | The last. The relay is encrypted between mixers, so no client or tap sees its frames |
| `all_saved` | After a store outage, a take could wait for a singer who returned within 5 s, and for the backlog of earlier takes | | The first stays. The second is removed, and is [MISS-166](bugs/bug-MISS-166-take-waits-for-earlier-backlog.md) |
| `save_fence.pml` | `saves_without_etcd` had gone with the lease | | Back, and stricter: two stores suffice, where it took three. Three planted faults fail it |

**The former `concealment` is wrong with a relay.** It required that a mixed frame had reached that mixer from the client. A singer who is cut from the primary
reaches only a standby, which relays the frame. The primary then has it in time, and mixes it (`RelayTest`). So a mix with the singer failed `concealment`, and one without
would fail `failover_gap`. Now a frame also counts as arrived if it reached a standby in a packet with an alarm before the mix left, the standby was not dead, frozen or cut from
the clients, and the primary was not cut from it. `MutatedHistory.AcceptsAFrameFromAStandbyOnlyIfItCouldBeRelayed` breaks each condition. In an audio room, `alignment` also needs the frame's marker.

**The former `all_saved` contradicted the grace period.** Let a take stop at 8 s, the stores have no quorum from 9 to 100 s, and a singer return at 104 s with a backlog that is saved at 140 s.
At that return, the stores have been writable for 5 s of the promised 20, so the take is open. It must then wait for that connected singer, until 140 s. The promise allows 30 s from then, but the check demanded 130 s.

**The audit** had the former rule for relayed frames, and reported 7 of 2,083,996 cases of `mix_position` in a real run of seed 7302 (measured). It has the new one in its own code, and reports none.

**A false violation of `failover_gap`.** A gap's length leaves out a client's outage, but its end was taken as its start plus that length. So a gap that began with an outage seemed to end before
the loss of all mixers that it ran into, and got the limit of 300 ms. The real end now counts, if the gap was within 300 ms until that loss. That condition is new, and stricter.

**Left.** A mix that a standby relays counts as a repeat, so only the checks of its audio and its playout judge it.
