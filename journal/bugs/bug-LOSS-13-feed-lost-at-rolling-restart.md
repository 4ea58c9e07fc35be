# LOSS-13: a quick rolling restart erased the event feed

**Found by.** Two independent testers, API and history.

**How it showed.** Each coordinator was restarted once the previous one's `/readyz` was 200, in 0.4 s in all. Stored
cursors then got 409 (`tests/repro/api/feed_lost_at_rolling_restart.py`,
`tests/repro/history/feed_lost_at_rolling_restart.py`).

**Cause.** A coordinator was ready once it had listed the rooms, 200 ms before it copied the events. With more than
three coordinators, a restarted one is no indexer, and was ready before its successor had copied them.

**Fix.** An indexer is ready once it has copied another's events, or every registered coordinator has answered that it
has none. Another coordinator is ready once all indexers are at that point.

**Cost.** A coordinator is ready about 200 ms later. While an indexer is registered but silent, a starting coordinator
can stay unready until that one's lease ends.

**Tests.** `EventFeedTest.CursorSurvivesRestartsThatWaitOnlyForReadiness` and
`IndexerTest.RestartedIndexerIsReadyOnlyOnceItsSuccessorHasTheEvents`.

**Upgrade.** An independent tester of the fixes, API, lost the feed by restarting six coordinators of f00763d 50 ms after each was ready.
By reading, a successor of that release claims to have the events before it has copied them. The upgrade steps now ask for a pause.
