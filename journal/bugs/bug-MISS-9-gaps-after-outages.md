# MISS-9: gaps above 300 ms (partly fixed)

**Found by.** Random seeds, and reading (the size limit). All figures are simulated.

**How it showed.** A member who returned from an outage had a gap of 301 to 380 ms. Behind a limit on datagram size, a
failover took seconds.

| Cause | Fix | Test |
|---|---|---|
| The primary had changed during the outage. Standbys were probed every 100 ms, and missed events came one packet per round trip | 60 ms, and consecutive packets | `member-returns-after-failover-30009446` |
| Playout followed the earlier of two backups, which lacked a voice | It follows the later one | None of its own; seed 1867 |
| With heartbeats, a backup waited for alarms of 110 ms, and skipped a member whose alarm was lost | A majority's alarms start one for all | `StandbyPolicyTest.WithHeartbeatsOnlyAMajority...` |
| A standby's small keepalives passed the size limit | They are padded while another mixer needs a tunnel | `BrokenPathTest.AMemberJoinsAndSurvivesAMixersCrash`, whose limit went from 3 s to 300 ms |

A seed can pass because the timing has moved. So each workload was run with eight random streams of the simulator, which
change the placements and clocks but not the members and faults. Seeds 1867, 20004894, 20828334, 20830221, 30009249 and
30009446 failed 19 of 48 runs before, and none after. Seed 30009446 alone failed 6 of 8.

**Cost.** An offline member sends two thirds more probes. The wire format is the same.

**What remains.**
- If a drain moves the room to a mixer that the offline member has never reached, the handshake makes the gap 400 to
  420 ms (seeds 20005524 and 40005517, 3 and 4 of 8 runs). Ranking known standbys first should fix it, and was not built.
- Seed 20829454 still had 305 ms in 1 of 8 runs, which was not traced.
- An election of etcd fences a mixer that has lost two of three peers, for a gap of 1.4 s (seed 42002835, 4 of 8 runs). The fence used to last 2 s longer than the isolation, and now ends once the
  primary has read its own claim. That fixes seed 51002200, but with other timings its faults still fail 10 of 16 runs, against 11.
- A member who has lost its seat waited up to 2,459 ms for a mix, most of it the backoff of its rejoin. While no coordinator answers, that backoff
  now ends at 0.5 s, which leaves 723 ms. Such a device tries four times as often, also after an outage of the whole cluster. Even 0.25 s left 378 ms.
  `SlowExpectedFailureTest.Miss9MemberWhoReturnsWithoutASeat` shows that.

The three `SlowKnownGapTest.Miss9*` tests are expected failures for the drain (2.4 s, with all three of the room's mixers drained), the election (2.9 s), and a failover on a lossy uplink of 200 kbit/s (at 400, the longest gap was 340 ms).
The single drains of seeds 20005524 and 40005517 now stay within the limit on gaps in 8 of 8 runs each; why was not traced.

The failover on a lossy uplink of 200 kbit/s has since become rarer: 2 of 16 seeds exceed 300 ms instead of 10. The change that did this was not traced. Its test now pools 24 seeds.
