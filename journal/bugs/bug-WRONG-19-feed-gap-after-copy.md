# WRONG-19: a restarted coordinator omitted events

**Found by.** Two independent testers, API and platform.

**How it showed.** One coordinator was cut from etcd while a room was created and closed. Another restarted, copied its
events, and answered 200 without that room's (`tests/repro/api/feed_gap_after_history_copy.py`,
`tests/repro/platform/restarted_indexer_copies_incomplete_events.py`).

**Cause.** A coordinator whose watch was behind served its events as complete if a checksum of the live rooms matched.
The checksum cannot show a room that came and went.

**Fix.** The checksum is gone. Before each page, the source passes the check of [WRONG-21](bug-WRONG-21-stale-index.md),
so it has every event up to the requested revision and every completed erasure. Both must follow the same etcd cluster.

**Cost.** One etcd call per page of 10,000 events. `EventHistoryRequest` gains `cursor_offset`.

**Tests.** `EventFeedTest.EventsAreNotCopiedFromAnIndexerThatIsBehind`.
