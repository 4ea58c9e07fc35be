# LOSS-43: cursors conflict between releases if etcd is replaced during the upgrade (gone)

**Found by.** An independent tester, upgrade.

**Symptom.** etcd lost its data after the stores' upgrade from f00763d. During the coordinators' upgrade, each release answered the other's cursors with `conflict`.

**Cause.** An upgraded node wrote the new history id, so upgraded coordinators add an offset to their cursors ([WRONG-20](bug-WRONG-20-cursor-after-etcd-loss.md)). Those of f00763d use the bare revision.

**Why no fix is possible.** f00763d gives the same cursor for revision N before the loss and after it. Accepting it, or writing a history id without an offset, serves both, and the first then skips events without an error.
Refusing it tells the reader to list the rooms. The refusal of a cursor with an offset is in the binary of f00763d.

**Tests.** `EventFeedTest.KnownIssueCursorOfAnEarlierReleaseIsRefusedInANewHistory` is the expected failure, and `tests/repro/operator/cursor_conflict_in_upgrade.py` shows it on real processes.

## Outcome

Coordinators of two releases no longer run together. A cursor of an earlier release gets one `conflict`, which is true: its events were only in memory
([durable-events.md](../durable-events.md)). Test: `EventFeedTest.ForeignCursorIsAConflictAndAMalformedOneIsInvalid`.
