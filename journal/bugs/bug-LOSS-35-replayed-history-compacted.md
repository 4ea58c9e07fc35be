# LOSS-35: indexers compacted the history that they were replaying (fixed)

**Found by.** An independent tester, recorded histories.

**Symptom.** All coordinators were cut from etcd for 270 s at 480 commands a second. They replayed for 75 s, and then every cursor got `conflict`. Two other runs finished their replay within 55 s and passed.

**Cause.** The periodic compaction ignored the indexer's own watch, so a replay had 60 to 120 s. It takes quadratic time, because etcd reads the whole backlog for each 1,000 revisions.

**Fix.** An indexer skips a compaction that would pass its watch, if its backlog has shrunk in the last minute.

**Cost.** A replay, which slows etcd's writes, can last longer.

**Failed attempt.** Never compacting past the watch, and giving a watch ten rounds instead of one to shrink its backlog. In the script, at a load average of about 90, the backlog
grew from 50,000 to 60,000 revisions. After 143 s, room lists still failed on and off and no cursor was served. Nothing bounded that state.

**Tests.** `HistoryCompactionTest.KeepsTheBacklogOfAWatchThatCatchesUp`, `tests/repro/history/feed_lost_after_cut_under_load.py`.

**What remains.** A watch whose backlog grows, even for one round, still gives up. That indexer then compacts for the others too.
The one run of the script with the fix, at a load average of up to 160, failed after 70 s, so the gain is shown only in the simulator.
`KnownIssueBacklogThatDoesNotShrinkIsCompacted` is the expected failure.

## Failed attempt: a replay on several streams

One read of the backlog serves all of etcd's lagging watches, so a prototype opened eight streams, 999 revisions apart, and took the first response of each. Without other requests, it replayed 40,000 revisions of 3 kB
in 8.0 s instead of 13.6 s, and in 9.1 s with 32 streams (measured, one run each).

The script still failed in both of two runs, at load averages of 100 to 180. In the second, the logs showed each coordinator changing its etcd member about every 0.7 s, probably because the read stalls that member.
Each change aborts the watch, mostly before its first response. The prototype was not kept. Not tried: leaving a replay on its member while the other calls move.

## Responses over 256 MiB

A response holds up to 1,000 revisions of any size. One above the client's limit on a gRPC message ended the watch at every attempt. Watches now ask etcd for fragments, and join them.
See `RealProcessEtcdWatchTest.ResponseLargerThanAGrpcMessageArrivesWhole`.

## Outcome

No event depends on the history any more, so a watch that has missed over 2,000 revisions lists the keys instead of replaying ([durable-events.md](../durable-events.md)).
Tests: `PrefixMirrorTest.ListsAgainInsteadOfReplayingALongHistory` and `EventFeedTest.CommandsDuringALongCutOfAllCoordinatorsFromEtcdKeepTheirEvents`.
