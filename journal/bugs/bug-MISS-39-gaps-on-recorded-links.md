# MISS-39: `failover_gap` fails on recorded links without a fault (traced, not fixed)

**Found by.** An independent tester, with `tests/repro/gap_on_recorded_links.toml`.

**How it showed.** Gaps of 640 ms on 5G traces whose longest delay is 291 ms (simulated).

**Cause.** The links. That spike drains slowly, so 25 consecutive packets take over 60 ms. In the longest gap, the listener
concealed 24 mixes that the primary had sent on time, and a spike on the singer's uplink then made 8 more frames late. The
gap is judged because the listener's alarm started a backup, and a link's round trip is taken from its trace's median.

**Wrong guess.** That the backup lengthened the gap. Its five mixes went over the same link.

**Rejected.** Waiting for such a spike would put lag above its limit. Taking a trace's longest round trip would exempt
every recorded link from the check.

**Test.** `SlowExpectedFailureTest.Miss39GapBehindADelaySpikeThatDrainsSlowly`.
