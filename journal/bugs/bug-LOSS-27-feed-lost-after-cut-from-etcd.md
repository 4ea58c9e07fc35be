# LOSS-27: a long cut of all coordinators from etcd erased the event feed (fixed)

**Found by.** An independent tester, operator's tools.

**Symptom.** After the three coordinators had been cut from etcd for 135 s, every stored cursor got 409.

**Cause.** etcd compacted its history after a minute, so no watch could resume, and each indexer listed the rooms again.

**Fix.** The indexers compact the history, and etcd's own retention is an hour. While no coordinator reaches etcd, no room is created
and no command is sent, so the history grows slowly.

**Rejected.** Keeping the events if the new listing equals the index. It would skip a `take_revised` without an error, and would not
help a cluster in which any song ended.

**Cost.** A read and a compaction a minute for each indexer, and a changed etcd setting.

**Tests.** `EventFeedTest.IndexersCompactTheHistoryAndKeepItWhileAllAreCutFromEtcd`,
`RealProcessContractTest.CompactionDiscardsOnlyEarlierRevisionsAndCanBeRepeated`, `tests/repro/history/feed_lost_after_cut_from_etcd.py`.

**What remains.** A cut of over an hour can still lose the events, because an unlimited history would fill etcd's quota.
`EventFeedTest.CursorIsLostIfAllIndexersAreCutFromEtcdBeyondItsRetention` is an expected failure.

## With a fourth coordinator

**Found by.** An independent tester of the fixes, API. A cut of 150 s was enough: the fourth became an indexer without the events, and compacted.

**Cause.** Nobody had the events between the cut and the successor's start, and a returning indexer dropped its own when it listed the rooms again.

**Fix.** A successor that sees no heartbeat for 1.2 s lists the rooms at the oldest retained revision, at most 3,000 before the last heartbeat, and replays from there. An indexer that lists again
detaches its events instead of dropping them. It attaches them once it has copied all later events and erasures. For that, a feed keeps a 64-bit hash of each of the
last 100,000 erased ids in memory.

**Rejected.** Not compacting until the absent indexers return, or until the successor has 500,000 events: etcd reads a watch's whole backlog for each 1,000 revisions
while writes wait, so their return would stall it. Replaying at every promotion would do that on a smaller scale at each crash of an indexer.

**Cost.** While any coordinator is down and not retired, or an indexer is cut off or of an earlier release, a new indexer loads its index up to 1.3 s later. A replay covers at most 20,000 revisions.
While the indexers stay cut off, an older cursor gets `unavailable` for 150 s and then `conflict`, because they may be dead. It is valid again when one returns.

**Tests.** `EventFeedTest.CursorSurvivesIfASuccessorCompactsWhileAllIndexersAreCutOff`, `DetachedEventsNeedEveryLaterEventAndErasure`, and
`tests/repro/history/feed_lost_beside_fourth_coordinator.py`.

**The first version** replayed only 30 heartbeats, and only if a coordinator was unregistered. An independent tester of the fixes, coordinator, lost cursors with three coordinators:
two were cut off, and the third restarted before their leases had ended, or later than 30 s. A starting indexer now also asks the others whether they reach etcd.
See `CursorSurvivesRestartsOfOneIndexerWhileTheOthersAreCutFromEtcd` and `tests/repro/history/feed_lost_at_restart_during_cut.py`.

## The only connected indexer restarts after compacting

**Cause.** The events since the cut had one copy, although the two other indexers could reach its holder.

**Fix.** An indexer whose watch has stopped copies the others' new events and erasures every second. It serves none of them; they extend the history that it detaches at its next listing.

**Cost.** One call a second to each coordinator, and up to 500,000 more events in memory, only while an indexer is cut off.

**Tests.** `EventFeedTest.IndexersThatAreCutFromEtcdKeepTheEventsOfOneThatRestartsAfterCompacting`, `tests/repro/history/feed_lost_at_restart_after_compaction.py`.

**The first version** lost the copies in two cases, which an independent tester of the fixes, coordinator, found. If the third was down when the cut ended, the two listed the present, and nobody had the revisions
in between. They now list the rooms at the end of their copy and replay from there, at most once a minute. If it was down when the cut began, they never asked it; they now ask the whole roster.
See `CopiedEventsOutlastASourceThatIsDownAtTheStartOrTheEndOfTheCut` and `tests/repro/history/copied_events_lost_while_source_is_down.py`.

**What remains.** If the two are cut from the third as well, its events are gone with it, as in any loss of all three indexers.
`EventFeedTest.CursorShouldSurviveIfTheOnlyConnectedIndexerRestartsAfterCompacting` is the expected failure.

That indexer cannot tell the others from dead ones, so it would have to stop compacting whenever two coordinators are down.

## An indexer that starts as the cut begins

**Cause.** The others had yet to notice their cut, so it listed the present, and its feed did not continue theirs.

**Fix.** An indexer's answer to the health request has its revision, and a new indexer starts at the highest. Passing a barrier before the answer would have left a cut just after it uncovered.

**Cost.** A new indexer replays about a second of history, and what is written during its listing.

**Test.** `EventFeedTest.EventsAreCopiedFromAnIndexerThatStartsAsTheCutBegins`.

## A cut of over an hour

etcd's quota limits its history. An independent review noted that C16 needs only the last 500,000 events, which a disk, or keys that outlive compaction, could hold.
That would cover both remaining cases, and was not attempted.

**Rejected.** etcd's retention by revision count. Each store writes once a second, so it would only move the limit, and a returning watch would make etcd read that history while writes wait.

## Outcome

Events are now keys that commit with their change, so neither compaction nor a restart loses one ([durable-events.md](../durable-events.md)). Everything above is deleted.
Tests: `EventFeedTest.CommandsDuringALongCutOfAllCoordinatorsFromEtcdKeepTheirEvents` and `CursorSurvivesIfTheOnlyConnectedIndexerRestartsAfterCompacting`.
