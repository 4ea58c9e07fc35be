# WRONG-20: cursors and events outlived etcd's data

**Found by.** Two independent testers, API and platform.

**How it showed.** After etcd was replaced, an old cursor was accepted once the new revisions had passed it, and skipped
five rooms. In another run, old events were served as new (`tests/repro/api/cursor_accepted_after_etcd_loss.py`,
`tests/repro/platform/event_feed_replays_old_events_after_new_etcd.py`).

**Cause.** A cursor was a bare revision. The index also recognized a new listing by its revision, which a new etcd can
repeat.

**Fix.** A cursor is the revision plus one of 33 million offsets, derived from the random id that the first node writes
to an empty etcd. The mirror now says when it passes a listing.

etcd's own cluster id would not do, because a replacement at the same addresses repeats it. Cursors stay numbers, and an
id that an earlier release wrote has offset 0, so stored cursors and a rolling upgrade keep working.

**Cost.** In a new cluster a cursor has up to 19 digits. It has always been a string, and must not be stored as a
floating-point number.

**Tests.** `EventFeedTest.CursorAndEventsOfALostEtcdAreNotServed`.
