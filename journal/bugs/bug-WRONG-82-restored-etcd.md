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

## Repeated take ids, and live rooms that closed

An independent review noted that closing a live room whose mixers have all restarted breaks L13 and C12. Placing it again was worse: a take's number is its event's sequence, which the backup rolls back.
In the simulator, a reopened room repeated a finished take's id, as in LOSS-1, and a singer's stem had none of her 100 new frames.

**Fix.**

- An indexer keeps its index from before the restore. A coordinator that finds a lost room of the backup asks all coordinators. The one that had read furthest decides: the room stays closed, or continues from that indexer's record.
  Only without an answer does the earlier guess apply.
- Such a room skips 65,536 sequence numbers, and one more per tick of its age, which passes the skip at an earlier restore of the same backup. The new primary writes that record with its claim.
- A running primary that reads a record older than its own continues from its own. It used to apply the next command to the backup's.
- A history id that returns also counts as a restore. A second restore of one backup went unnoticed.

**Cost.** Only after a restore: one call to each coordinator per lost room, and a second copy of each room's record in the indexers until it changes. A room that continues from an indexer's record
no longer recognizes retries of its last 64 commands. A mixer of an earlier release ignores the new record.

**Tests.** `RestoredEtcdTest` and `RestoredRoomTest`.

**A regression.** An independent tester of the fixes erased a user between the restore and the placement. The erasure saw only the backup's record and was complete, and the indexer's record brought the user back.
An erasure is now incomplete while such a record has the user (`ErasureIsIncompleteWhileARoomCanRegainTheUser`, `tests/repro/history/erased_user_returns_after_restore.py`).
An indexer that started after the restore has no such record, and missed the user (`RESTART=1` in that script). It now reports every erasure as incomplete until each room of the backup has been written or deleted
(`ErasureThroughANewIndexerIsIncompleteWhileARecordIsFromTheBackup`). By the code, an erasure can still miss the user before any node has noticed the restore, or through an indexer that was cut from etcd before the join. Those cases have no test.

## Take ids after a restore that no node notices

**Fix.** Before it places a lost room, the coordinator asks the room's stores for one take, in any state, whose number is above the record's sequence. A take starts with a commit, so a current record has none.
If there is one, the room skips sequences as above. The mixer refuses that record if etcd's has changed since the coordinator read it, so no room skips without a restore.

**Cost.** One quorum read per placement of a lost room, concurrent with a read of etcd. If the stores are down or slow, the placement is up to 100 ms later, also without a restore. Stores of an earlier release report only open takes.

**Rejected.** Skipping sequences at every placement would break the members' contiguous run of commands (B9). Waiting for the stores without a limit would keep lost rooms silent while stores are down (L13).
The stores cannot refuse the repeated take's frames: a chunk has only the take id, so it looks like a late chunk of the earlier take, which they must accept.

**Tests.** `UnnoticedRestoreRepeatsNoTakeId`, `RestartWithACurrentRecordSkipsNoSequence`, `tests/repro/history/unnoticed_restore_repeats_take_id.py`.

## What remains (partly fixed)

**Without a surviving indexer, no rule can close only the closed rooms.** Take any run in which the room is live when etcd stops. In a second run, a `close` commits just before that, and is confirmed through a coordinator that then dies.
Its watch events and its announcements to the members are lost. The restore erases the commit, and the restart erases the mixers' memory. Mixers and coordinators keep no rooms on disk, and a close without a take writes nothing to a store.
Every remaining process and disk is then the same in both runs, but L13 requires a placement in the first, and C12 forbids it in the second.

**An indexer that was cut from etcd reopens the rooms that closed during its cut,** if no other outlives the restore. The same tester found that regression: the earlier guess closed such a room.
That guess closed live rooms too. A review noted that such an indexer can tell from the events it copies from its peers that it is behind, and could then decline to answer. That was not attempted. The reopened room repeats no take id.

**A restore that no node notices still repeats take ids if the room is placed before its stores answer** (`KnownIssueTakeNumbersGoBackIfTheStoresStartLast`), or if the later takes are only in spools.
A room that returns to the backup's state can also continue a take that has finished since.

The `KnownIssue` cases of the two suites are the expected failures.

**Erasures stay incomplete beside an idle room.** An independent tester of the fixes found this regression: after a restore, an indexer that started since reports every erasure as incomplete
until each live room of the backup has had a command or has closed. It stays, because the earlier code reported a complete erasure that was then undone. Having each primary rewrite its record after a restore was not attempted.
`tests/repro/history/restored_idle_room_blocks_erasures.py` shows it.

**Outcome.** A restored etcd is no longer used at all ([cluster-incarnation.md](../cluster-incarnation.md)). Every case above ends in an error that names `cuckoo cluster recover`. That page states the one limit.

**Review of that limit.** Both cases were reproduced on real processes, with `etcdctl snapshot restore` and no `cluster recover`:

| Sequence | Result |
|---|---|
| Backup; erase a user and close a room; stop every node with SIGINT; restore; start | The room is open, and the feed serves the erased id |
| Kill the stores; backup; a command 12 s later; kill the rest; restore; start | The command's sequence number is used again, its event is gone, and a cursor from after it is accepted |

The product reports neither, and evidence does exist for this kind of restore. Each revision takes a raft entry, and the restore resets the raft index: `endpoint status` showed revision 55 with
index 88 before it, and with index 4 after it. A baseline of index minus revision in the cluster's record would catch such a restore of any age, without a store. It was not built: the call is per member and
not linearizable, so the baseline needs slack, and a false alarm ends every room. A copy of a member's directory has no such evidence. There, the stores could record etcd's revision when they stop, and before an erasure is answered.

**Final outcome.** [etcd-periods.md](../etcd-periods.md) has the design.

| Case | Outcome | Test |
|---|---|---|
| `etcdctl snapshot restore` that no store can notice | Fixed: the Raft index shows it | `UnwitnessedRestoreTest.SnapshotIsNoticedWithoutAStore`, `test_restored_etcd.py` |
| A backup from just before an erasure | Fixed: the stores record a later revision before the answer | `RestoredEtcdTest.BackupFromJustBeforeAnErasureIsNoticed` |
| A cut-off primary commits on the backup | Fixed: it first asks two stores | `RestoredRecordTest.CutOffPrimaryCommitsNoCommandOnABackup` |
| A copied directory that no store can notice | A limit, reported by the event `history_unverified` | `UnwitnessedRestoreTest.CopiedDirectoryIsReportedToEveryCursor`, `test_restored_etcd.py` |
