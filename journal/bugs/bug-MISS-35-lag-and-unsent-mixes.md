# MISS-35: seeds that miss `lag` or `timeliness` (partly fixed)

**Found by.** Random seeds. All figures are simulated. Each workload was run with eight random streams of the simulator.

| Effect | Cause | Fix | Failed runs, before and after | Test |
|---|---|---|---|---|
| Lag p99 up to 274 ms | A singer who joined during a backup got no lead | The first lead comes from any mix | 14 and 0 of 48 (30000160 and five more) | None of its own |
| The same | A joiner added its margin to a deadline that already had one | The deadline counts as margin | 19 and 0 of 24 (20000062, 20828685, 20833559) | `joiner-adds-margin-to-deadline-20000062` |
| The same | The margin of a first lead took 80 s to resample away | One short pause after 1 s | 16 and 0 of 16 (40001791, 40006007) | `SteeringTest.ASingerWhoJoinsASongShedsExcessLeadOnce` |
| Unsent mixes | A backup ended before a joiner had another session | It lasts for the session setup | 4 and 0 of 24 (30008382, 40003561, 40009777) | None of its own |
| 3.1% concealed | With heartbeats, a backup waited for alarms of 110 ms | A majority's alarms start it | 3 and 0 of 8 (4698) | `StandbyPolicyTest.WithHeartbeatsOnlyAMajority...` |
| A second queue at 64 kbit/s | The rate measured behind a full queue was above the link's | It is corrected while the queue drains | 1 and 2 of 24, so no overall gain is shown; the traced run passes | `ClientLinkTest.At64Kilobits...` |
| About 1% concealed under stolen CPU | Playout ignored the two longest stalls of every 3 s, which a wired link has no slack to absorb | Frequent stalls are covered in full, less the link's slack | 5 and 3 of 16. In the one of those three that was traced, a mixer is overloaded | `StallAllowanceTest.CoversTheLongest...` |

Two failures were the checker's. In 20828062 it expected ticks from before a member's first mix, by a deadline that was
3 s old. In 20831658 a pair that had been offline counted after the fault but had no baseline; it now has its last 10 s.

**Cost.** A singer who joins during a song can hear one short pause of the backing track. Under stolen CPU, wired members
have a few milliseconds more lag.

**Failed attempt.** Covering the longest stall on every link raised the lag p99 above 170 ms in 6 of 12 runs.

**What remains.**
- 20007562, 30004218 and 20832901 conceal 3.0 to 3.5%, and `replaced-primary-writes-in-election-2002275` up to 4% with other
  seeds. In the latter, two failovers and route changes of 7 to 10 frames each fall into 9 s.
- In 20834797, and probably 20826992, a replaced primary admits a member while commits take over a second. The successor
  sends it no mix until its own claim has committed.
- 20831658 still fails 1 of 8 runs, which was not traced.
- A full cluster under stolen CPU conceals 3.2%: `SlowExpectedFailureTest.Miss35ConcealmentOfAFullClusterUnderStolenCpu`.

`SlowKnownGapTest.Miss37GapAndLagWhileEveryMixerIsSlow` is the expected failure for lag and gaps on slow mixers. The seeds above have none of their own.
