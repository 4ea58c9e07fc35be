# MISS-34: takes finish after more than 30 s

**Found by.** Random seeds. All figures are simulated.

**How it showed.** Takes finished 30.6 to 39 s after their end.

| Cause | Seeds | Fix | Test |
|---|---|---|---|
| A brief return restarted a singer's grace period | 30007943 and others | See HANG-1 | `UnsettledSingerTest.BriefReturn...` |
| The 20 s for an absent singer began only after an outage of the stores | 20828465, and 11470 with other timings | The outage counts, up to the last 5 s | `UnsettledSingerTest.StoreOutageExtends...`, `store-outage-delays-seal-20828465` |
| A store that reached no peer was asked to seal, and each attempt timed out | 20000951 | It refuses at once | `cut-off-store-is-asked-to-seal-20000951`, which failed with 6 of 8 random streams before and none after |
| A singer returned just within the grace period, with a backlog of 10 s | 30001545, 30007948, 3142 | The checker was wrong | `MutatedHistory.TakeMayWaitOnlyForTheBacklog...` |

The promise counts the 30 s from the clearing of the backlog, and a take must wait for a connected singer. The checker
ignored the backlog of anybody who had been away. It now counts that of a singer who was back by the end of the grace
period and stayed.

**Rejected.** Sealing after 20 s whatever the backlog would pass those seeds, but the first revision would lack a connected
singer's frames.

**Cost.** After a long outage of the stores, an absent singer has 5 s to return instead of 20 s. Later frames make a revision.
