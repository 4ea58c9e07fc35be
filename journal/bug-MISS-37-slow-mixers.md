# MISS-37: limits missed on slow mixers and recorded links (not fixed)

**Found by.** Runs at full load, and the audit.

**How it showed.** `timeliness` fails when a mixer's CPU stalls or is too slow, and the largest run failed five checks.

**Cause.** A mix may be 5 ms late, and a backup starts only after 35 ms of silence or 50 ms of overload. If every mixer is
slow, there is no backup. For recorded links, see [MISS-39](bug-MISS-39-gaps-on-recorded-links.md).

**What was tried.** No fix. Hiding every stall would take two mixers for each room at all times. The runs on several
hosts were not repeated.

**Test.** `SlowExpectedFailureTest.Miss37TimelinessOfSlowMixers`: 20% of a mixer's mixes are late in 10 s (simulated).
