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

## Why a live room still closes

An independent review noted that closing a live room whose mixers have all restarted breaks L13 and C12, and that the room was placed again before the fix. The rule stays, for two reasons.

**Placing it again is worse.** A take's number is its event's sequence, which the backup rolls back. In the simulator, a reopened room repeated a finished take's id, as in LOSS-1. The singer's client emptied its spool,
and her stem had none of her 100 new frames. Another singer's frames were instead added to the old take. A live room that has recorded since the backup has the same outdated sequence.
Closing a room repeats no id and is visible, and the app can create another.

**No rule can close only the closed rooms.** Take any run in which the room is live when etcd stops. In a second run, a `close` commits just before that, and is confirmed through a coordinator that then dies.
Its watch events and its announcements to the members are lost. The restore erases the commit, and the restart erases the mixers' memory. Mixers and coordinators keep no rooms on disk, and a close without a take writes nothing to a store.
Every remaining process and disk is then the same in both runs, but L13 requires a placement in the first, and C12 forbids it in the second.

**Not tried.** That argument excludes certainty, not a better guess. An indexer that outlives the restore usually knows which rooms were open, but may have lagged, and would have to tell the other coordinators before they delete the record.
A full fix needs closures and take numbers to be durable outside etcd.

**Expected failures.** The five `RestoredRoomTest` cases, and `OutageTest.KnownIssueRoomThatARestoredEtcdReopensRepeatsATakeId`.
