# MISS-16: a retried close got 404, and a hedged creation was refused

**Found by.** An independent tester, API.

**How it showed.** A `close` that was repeated after 1 s got 404 (`tests/repro/api/close_retry_not_found.py`). On an
idle cluster, a creation with `Elapsed-Ms: 500` got 503, with a used key or a new one
(`tests/repro/api/hedged_creation_refused.py`).

**Cause.** Retries are recognized by the record's events, and a closed room's record is deleted at once. Separately, the
limit on time in the admission queue counted `Elapsed-Ms` even if the request had not queued.

**Fix.** The transaction that deletes the record also puts its commands, without user ids, under `closed-rooms/ID` for
10 minutes. A coordinator reads that key before it answers a command with 404. The mixer writes it, because the
coordinator's death is one reason for a retry.

Only a request that has queued is shed. An attempt that is too late to create a room still returns the room of its key.

**Cost.** One key per closed room for about 10 minutes, a lease per mixer at most every 5 s, and a second read for a
command to an unknown room.

**Tests.** `ClosedRoomTest.RetriesGetTheFirstResultAfterTheRecordIsDeleted` and
`AdmissionTest.HedgedAttemptIsAdmittedAndALateOneReturnsItsRoom`.
