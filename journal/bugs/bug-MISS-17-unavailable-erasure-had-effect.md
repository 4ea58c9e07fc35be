# MISS-17: an erasure that got `unavailable` had an effect

**Found by.** An independent tester, API.

**How it showed.** With two stores down, an erasure got 503, but the feed had lost the user's id
(`tests/repro/api/unavailable_erasure_has_effect.py`).

**Cause.** The events were erased first, and the stores' error was passed on.

**Fix.** The stores come first, since their 503 is promised too. A failure of any later step is `unknown_outcome`.

**Cost.** While the stores are unavailable, the id stays in the feed.

**Tests.** `ErasureTest.UnavailableMeansNoEffect`. `EventFeedTest.ErasureRemovesOnlyThatUserIdFromEveryFeed` had relied
on the bug, by erasing in a cluster without stores. It now makes the erasure's two etcd writes itself, with the same
assertions.
