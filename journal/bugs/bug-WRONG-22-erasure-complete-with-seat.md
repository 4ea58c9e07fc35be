# WRONG-22: an erasure was complete while the user had a seat

**Found by.** Two independent testers, API and privacy.

**How it showed.** A user joined while a coordinator was cut from etcd, or its etcd member was paused. That coordinator
reported `is_complete` just afterwards (`tests/repro/api/erasure_complete_with_seat.py`,
`tests/repro/privacy/erasure_complete_during_etcd_pause.py`).

**Cause.** It looked for seats in an index that had not caught up.

**Fix.** The erasure first passes the write barrier of [WRONG-21](bug-WRONG-21-stale-index.md).

**Cost.** One more commit per erasure.

**Tests.** `ErasureTest.IsIncompleteOnAnIndexerThatHasNotYetSeenTheSeat`.
