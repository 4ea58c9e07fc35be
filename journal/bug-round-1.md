# The first pass over the bugs of 0.2.0

Of the 85 LOSS, WRONG and SEC bugs on the list, 74 are fixed, with HANG-279 to HANG-281. Three of those leave a rest under a new id, and the other 11 are open or narrowed.
Independent testers made 18 new finds in 0.2.0, and 22 in the fixes, which had caused 17 of them. The [known issues](../README.md#known-issues) have what remains.

## Open losses and wrong answers

| Id | State |
|---|---|
| **LOSS-223** | An undetectable restore of etcd's directories loses later commands and events. Both designs of a full fix break another promise, and neither was built |
| **LOSS-337, WRONG-335** | Caused by fixes. Coordinators of 0.2.0 and 0.3.0 side by side can lose a saved mix or issue a dead link. Only the upgrade step (stop them all) prevents it. No test |
| LOSS-225 | A timer still ends a seal's wait for a silent store; the take now says so. No test |
| **WRONG-441** | Caused by a fix: a false `data_loss` for a singer who is offline at a stop and whose device then stops. Not attempted |
| WRONG-352, SEC-353 | `verify` misses damage to takes that 0.2.0 moved. An old take's removal is lost at a switch to an earlier copy of the bucket |
| SEC-22, WRONG-25 | Not attempted |
| WRONG-42, SEC-270, SEC-278, SEC-359 | Narrowed, with expected failures |
| WRONG-83, 229, 230, 231, 368, 401 | Narrowed, and the rests have no test |
| CHECK-14 | Three real overloads read back all 3.7 million acknowledged frames. The peak's own run cannot be examined |

## Figures

- The scripts of the LOSS, WRONG and SEC bugs and of HANG-279 to 281, on a nearly final build: 72 of 76 pass unchanged. The other four stop at a precondition that a fix changed, and pass as edited copies:
  two required a complete erasure while stores were down, one a track's former key, and one a take that finishes within 120 s.
- New seeds (simulated): 499 of 500 system seeds pass; 71000091 conceals 4.1% against a limit of 3, as on ab3e1213. 130 of disk faults, 20 of the store and 10 of the archive pass. The goal of 10,000 was not run.
- Data, buckets and spools of ab3e1213 open whole, from committed fixtures.
- No speed was measured, so the README's figures are those of 0.2.0. No cluster was used.

## What the fixes cost

[The changelog](../CHANGELOG.md#changed-promises) has all. The largest:

- After two stores of a group restart, it waits for etcd. With an empty or older disk beside a restarted store, it waits for an operator, also in `cuckoo up`.
- The upgrade stops all coordinators for some seconds.
- A mute, removal or leave takes a second sync of two stores. A saved mix takes three synced writes instead of two. Archiving takes one more `PUT` and a daily comparison.
- An erasure is incomplete while a store is down. A second without a microphone makes a take incomplete.
- The sources grew by about 9,000 lines, unit tests included.

## Changed tests

- [CHECK-346](bugs/bug-CHECK-346-tests-accept-losses.md) lists those that testers judged less strict. The worst: the simulated operator accepts any store's loss, and the browser tests accept missed frames.
- About 30 store tests gained the operator's step. Tests that asserted a bug now assert its fix.
- No second reader has checked the changes to `RecoveredClockTest`, `speaker_probe.cpp`, `check_history.py`, `up_test.cpp`, two rendition tests and the tests of the last follow-up fixes.
- Most new tests were not run against the old code. The testers' scripts are the evidence for those fixes.

## Noticed and left

- The mixer's fixes (HANG-279, WRONG-229, WRONG-430, HANG-431) and the fixes of the 22 follow-up finds have had no tester of their own.
- The tools that measure the peak were not started.
- With the load generator and the servers on 3 CPUs, two overloads did not recover within 2 and 5 minutes.
- The harness on real processes has no operator, so a workload that wipes a store beside a restarted one waits. `scripts/run-scenarios`, `scripts/test-deployment` and the outage and archive checkers were not run.
- Erasure records do not outlast a restore from the bucket alone. Stores that have a mute's fence but not its window accept uploads from after it.
- Untested leads: an old store that seals beside new coordinators could erase a re-sung voice; erasures may not complete under steady deletions.
- AddressSanitizer's build of the coordinator is one file that takes about 7 minutes on a busy machine.
