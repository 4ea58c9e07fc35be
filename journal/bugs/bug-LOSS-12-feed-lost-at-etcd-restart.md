# LOSS-12: a restart of etcd's leader erased the event feed

**Found by.** Two independent testers, API and history.

**How it showed.** After two minutes without a change to a room, etcd's leader was restarted. Every stored cursor then
got 409 on all three coordinators (`tests/repro/api/feed_lost_at_etcd_restart.py`,
`tests/repro/history/feed_lost_at_etcd_restart.py`).

**Cause.** A broken watch resumes from the last change that it delivered, which etcd had compacted. All indexers watch
the leader, so all listed the rooms again and dropped their events together. By reading, the same followed whenever all
were 4,000 revisions behind, as after a partition.

**Fix.** The indexers write an empty key among the room records once a second, so a watch's revision is never old. A
full etcd refuses that write, so the watch also follows etcd's progress notifications, whose interval the packaged
settings lower from 10 minutes to 10 s. A watch with a long backlog now gives up only if the backlog does not shrink.

**Cost.** About one write a second in an idle cluster, and one more etcd setting. A watch that cannot catch up costs
etcd one more scan of its backlog.

**Tests.** `EventFeedTest.CursorSurvivesAnEtcdRestartAfterAQuietPeriod`, and on a real etcd both
`RealProcessEtcdWatchTest` cases.

**Later.** An independent tester, operator's tools, showed that the upgrade steps restarted etcd under the earlier coordinators, which
has the same effect. They now upgrade the nodes first. For a long cut from etcd, see LOSS-27.
