# WRONG-82: running indexers did not notice a restored etcd

**Found by.** Reading the code; confirmed in the simulator. The runbook forbids restoring a backup, but an operator may still do it.

**Symptom.** Room lists and events got 503 until etcd's revision had passed the indexers' own. Then lists had rooms that etcd lacked and lacked new ones, and old cursors skipped events.

**Cause.** A snapshot contains the history id, so the watches resumed from a revision that etcd had yet to reach.

**Fix.** A mirror that has seen a later revision than etcd has writes a new history id, as for an empty etcd. Old cursors get `conflict`.

**Cost.** None.

**Test.** `EventFeedTest.RestoredEtcdStartsANewHistory`.

## Closed rooms returned

**Cause.** The snapshot's record of a closed room looks like that of a room which has lost its mixers, so a join or the sweep placed it again.

**Fix.** The new history id is written together with the key `rooms/restore`. A lost room whose record is older is deleted instead of placed. Every node now also compares
etcd's revision with its last progress notice, so mixers and stores notice a restore while no indexer runs. An indexer that has already loaded the backup starts again when it sees that key.

**Rejected.** Deleting every record of the backup, as in a loss of etcd: it would end the rooms that are still singing.

**Cost.** One read before a lost room is placed again. Earlier coordinators log the key as a malformed record.

**Tests.** `EventFeedTest.RoomsThatClosedAfterABackupAreNotPlacedAgain`, `IndexersAdoptTheHistoryIdOfANodeThatNoticesARestoreLater`, `tests/repro/operator/restored_etcd_reopens_room.py`.

**A regression.** An independent tester of the fixes, coordinator, showed that a singing room was closed, and its unsealed take announced, if its mixers returned after etcd. A record with an open take
or an absent mixer is now placed again as before, even if its room had closed (`RestoredRoomWithAnOpenTakeOrAnAbsentMixerIsPlacedAgain`). A live room without a take in the backup still closes if all its mixers have restarted.

**Limits.** A closed room is listed until the next sweep, within about a second. etcd sends a progress notice every 10 to 20 s. If no node has seen a revision after the backup's, nothing can tell the restore from a restart. So the runbook still forbids it.
`EventFeedTest.CursorShouldSkipNoEventIfEtcdIsRestoredWhileNoIndexerRuns` is the expected failure for the unnoticed restore.
