# HANG-29: concurrent erasures stalled the indexers

**Found by.** An independent tester, history.

**How it showed.** With 200,000 events in the feed, 128 concurrent erasures delayed other requests by 11.6 s, and with
500,000 an indexer's lease expired (`tests/repro/history/erasures_stall_indexers.py`).

**Cause.** Each erasure searched the bytes of every event, on the event loop of all three indexers.

**Fix.** The feed keeps a 4-byte hash of each event's user, and an erasure reads only the matching events. The scan of
the room index had the same flaw, so those scans now run one at a time, with a pause of 1 us per room after each.

**Cost.** 2 MB for a full feed. With 40,000 rooms, an indexer starts at most 25 erasures a second.

**Tests.** `EventFeedTest.ErasureTakesFarLessTimeThanReadingEveryEvent`.
