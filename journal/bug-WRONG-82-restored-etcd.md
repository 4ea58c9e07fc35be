# WRONG-82: running indexers did not notice a restored etcd

**Found by.** Reading the code; confirmed in the simulator. The runbook forbids restoring a backup, but an operator may still do it.

**Symptom.** Room lists and events got 503 until etcd's revision had passed the indexers' own. Then lists had rooms that etcd lacked and lacked new ones, and old cursors skipped events.

**Cause.** A snapshot contains the history id, so the watches resumed from a revision that etcd had yet to reach.

**Fix.** A mirror that has seen a later revision than etcd has writes a new history id, as for an empty etcd. Old cursors get `conflict`.

**Cost.** None.

**Test.** `EventFeedTest.RestoredEtcdStartsANewHistory`.

**Limits.** The snapshot's rooms return, also those that have closed since. If no indexer runs across the restore, nothing can tell it from a restart. So the runbook still forbids it.
`EventFeedTest.CursorShouldSkipNoEventIfEtcdIsRestoredWhileNoIndexerRuns` is the expected failure for the unnoticed restore.
