# LOSS-26: stopping the indexers in turn erased the event feed

**Found by.** An independent tester, operator's tools.

**Symptom.** Three new coordinators were started, and the three old ones got SIGTERM 2 s apart. Every stored cursor then got 409.

**Cause.** A coordinator exited at once, and its successor started to copy the events only when its lease had ended, 5 s later.

**Fix.** On SIGTERM an indexer registers as draining, which passes its role on, and exits when all the new indexers have the events.

**Cost.** The exit waits for that copy, or up to 15 s if another indexer is silent.

**Tests.** `EventFeedTest.CursorSurvivesTheReplacementOfAllIndexers` and `DrainEndsWithoutASuccessorOrWithoutEtcd`;
`tests/repro/operator/feed_lost_when_indexers_are_retired.py`.
