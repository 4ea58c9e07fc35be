# MISS-37: limits missed on slow mixers and recorded links (not fixed)

**Found by.** Runs at full load, and the audit.

**How it showed.** `timeliness` fails when a mixer's CPU stalls or is too slow, and the largest run failed five checks.

**Cause.** A mix may be 5 ms late, and a backup starts only after 35 ms of silence or 50 ms of overload. If every mixer is
slow, there is no backup. For recorded links, see [MISS-39](bug-MISS-39-gaps-on-recorded-links.md).

**What was tried.** No fix. Hiding every stall would take two mixers for each room at all times. The runs on several
hosts were not repeated.

**Test.** `SlowExpectedFailureTest.Miss37TimelinessOfSlowMixers`: 20% of a mixer's mixes are late in 10 s (simulated).
`SlowKnownGapTest.Miss37GapAndLagWhileEveryMixerIsSlow` shows the misses of lag and gaps.

## The audit's seed 7302 at 6a17ad89 (measured)

Both checkers failed the same three windows, and the mixes really were late.

| Window | Late mixes | Cause |
|---|---|---|
| mixer-3, 10 to 20 s | 4 by the harness, 194 by the audit | `slow_cpu` began at 12.93 s, and 190 mixes were late until the backups had started, by 13.19 s. The harness counts that time as the failover, and the audit does not. The other 4 went to a singer who joined the slow primary at 13.86 s, and got its first backup mix at 13.96 s |
| mixer-0 and mixer-3, 120 to 130 s | 19 and 8 | The probes of all four mixers' CPUs recorded stalls of 3 to 10 ms between 123.75 and 123.79 s. The machine ran nothing else, but its host stole 14% of the busy time |

Neither checker was changed. The promise leaves out failovers without saying when one begins, and the audit takes the stricter reading.
