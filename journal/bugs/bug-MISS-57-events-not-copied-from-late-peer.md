# MISS-57: an indexer never copied the events that a peer got later

**Found by.** An independent tester of the fixes, coordinator, as a lead from reading.

**Symptom.** In the simulator, two indexers restart, one of them copies the events from the third, and the third dies. A cursor then
gets 200 from one and `conflict` from the other, for good (C16).

**Cause.** An indexer asked each peer only until its first `not_found`, although that peer was still copying.

**Fix.** It asks all peers again until all have answered in one round, and again whenever a coordinator registers or leaves.

**Cost.** Up to five small calls a second from each indexer to each coordinator while one is silent, unless the feed is full.

**Tests.** `EventFeedTest.EventsAreCopiedFromAnIndexerThatLackedThemAtFirst`.
