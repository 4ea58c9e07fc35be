# SEC-13: the upgrade from 0.1.0 left plain user ids in etcd's files

**Found by.** An independent tester, operator.

**How it showed.** After the changelog's defragmentation and rejoins, all 270 occurrences of a user's id remained
(`tests/repro/operator/upgrade_keeps_plain_user_ids.py`).

**Cause.** A defragmentation keeps revisions that are not compacted. A leader also replays its Raft log to a new member
for as long as it has that log from the start, and it keeps 7,000 entries.

**Fix.** The step first compacts to the current revision, and then sends 8,000 deletions of an absent key, which only
advance the log. Each member then rejoins from a snapshot. No program changes.

**Cost.** The deletions take a few minutes.

**Tests.** The script, changed to follow the new step, finds 0 occurrences (measured, one run). It needs release 0.1.0,
so no unit test covers this.
